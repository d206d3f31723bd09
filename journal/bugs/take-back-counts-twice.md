# `take-back` counted an allowance twice

**Found by** a tester, which is a model.

**How it showed.** After an interrupted `take-back`, `balance` had the money both in `balance` and in `allowed`. Two devices that took one allowance back at once both printed all of it.

**Cause.** The note was saved as it arrived, and the allowance shrank only when the visit ended. And each device added up the notes that no page had listed when it first saw them.

**Fix.** The write that saves the note takes it off the allowance. An amount is reported by the device whose page has listed it, since only one page can.

**Tests.** `an_allowance_counts_once_wherever_taking_it_back_is_cut_off` and `two_devices_that_take_one_allowance_back_report_it_once`.

**What is left.** A device whose page lost that race, and which never hears so, still prints the amount. No figure of `balance` depends on that.
