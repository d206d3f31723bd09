# The gateway and its backend read one request differently

Scripts: `nested-repeated-key`, `old-reserve-rule`, `old-reserve-rule-searches`, `zero-cap`, `form-field-or-file`, `variant-missed-by-spelling`, `dev-sells-many-for-one`, `stray-space-in-prices`. Found by the first independent check of 0.3.0, a reading of the code and use as a new user would, all by models.

**How it showed.** A repeated key in an attachment, the older reserve rule or a cap of 0 let a caller reserve a hundredth of the cost. A form's part that was a file to the backend, `50.0` for `50`, or the name `sim` bought dear work cheaply. A pasted space made an entry of the price file match nothing. And `models.retrieve("org/name")` got 404.

**Cause.** In each case two readers judged one text, and the cheaper reading set the price. The 404 came of refusing every `%2F` in a path.

**Fix.** Attachments are read strictly, and one with two readings reserves the context. The older rule reserves no less than the present one for what bytes do not bound. An answer to a cap of 0 is withheld if it has output. A priced field must be plain text, and a variant's number has one spelling. `dev --backend` sells one choice. The price file refuses padded names, though a published table may still have them. `%2F` is judged as the slash that it stands for.

**Tests.** The meter's `readings.rs`, `an_answer_that_cannot_be_paid_for_is_withheld` in the gateway, and `llama_cpp_sells_one_choice_under_any_name`.

**Cost.** An attachment is parsed once more. A wallet of 0.2.0 can get 402 for a link, a search or a vendor's tool. A backend that reads 0 as no limit still does the work, for the base fee, though nobody gets it.

**What was set aside.** Sending a cap of 1 for 0 adds a token to the answer of a caller who scores a prompt, and wallets of 0.3.0 reserve nothing for it.

**What failed.** `dev --backend` first stopped selling several choices of `sim` at every real server, which refused requests that 0.3.0 served. It now does so only for llama.cpp.
One that `dev` cannot recognise, as over https, needs `max_choices` taken out of the price file by hand.
