# A closed line made half a download cost its price

Script: `closed-line-makes-broken-download-cost-its-price`. Found by a model that tested 0.5.0.

**How it showed.** A tunnel closed a wallet's connection for 45 s, and the backend or the gateway then failed. Half of the file cost $2. Behind a line that only fell silent, it cost the base fee.

**Cause.** A reply at one price was settled 30 s after its caller had closed, so that a killed wallet's repeat need not wait for it. It had not ended, and was on no disk.

**Fix.** That rule is gone. Such a desertion still stops a model's stream, which is charged only for what has passed.

**Test.** `a_download_whose_caller_has_closed_its_line_is_not_charged_before_its_end`.

**Cost.** A killed wallet's download holds its reserve for ten minutes, unless the wallet stops it or it can be parked whole. A proxy of 0.5.0 has lost the token, so its repeats get a 503 until then.
