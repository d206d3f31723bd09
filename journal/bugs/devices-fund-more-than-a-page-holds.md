# Several devices could fund more deposits than a page holds

Each device stops handing out codes at 2,400, but cannot count the others' unfunded ones. A deposit that no page had room for could be neither spent nor renewed.

| Option | |
|---|---|
| Cut a large page's bytes into several pages | Filing the first part spends from a lane that the text lists, so the text changes and the filing never ends |
| File the oldest deposits once, and name them from every later page | They are pruned before those pages are |
| **Name them by their text and the epoch, and file them first** (F26) | Chosen. They are filed again only in a new epoch, or when a crossing has used their gates |

Only a page that needs them has the new version, so devices of the last release go on until then.
Tests: `all_deposits_are_renewed_however_many_devices_have_handed_out_codes`, with up to 9,000 deposits, and `a_page_is_not_taken_in_without_its_overflow`.

**Cost.** Nothing below 2,500 deposits. Beyond that, 1,059 base fees for each further 2,500, in each epoch that has a common page.
