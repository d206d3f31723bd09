# A roll showed two price lists for one price file

A model that tested a roll from 1e89b94a found it. If a model named neither `server` nor `stream_usage`, `status` stayed unhealthy until the last gateway had rolled, and wallets warned that the provider might be marking them.

**Cause.** `stream_usage` became optional, so that `server` could set it. A table then left it out where 1e89b94a publishes its default. The sample prices name it, so `tests/upgrade` saw no difference.

**Fix.** The default is filled in when a table is read. No other published field has changed its form.

**Test.** `a_price_file_is_published_in_the_very_bytes_that_the_last_release_gave_it` has what a gateway of 1e89b94a served for its sample prices and a model with no settings.
