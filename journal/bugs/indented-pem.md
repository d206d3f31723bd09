# `provision` took a PEM file with which the gateway could not start

It has no script. Found by one run of the first independent check of 0.3.0.

**How it showed.** A certificate that was pasted with its indentation passed `provision`, and the gateway then did not start.

**Cause.** `provision` only looked for the text of the armour, and the gateway parsed the file.

**Fix.** `provision` uses the gateway's parser. That parser skips an indented block without a word, so an indented line of armour is refused by name.

**Test.** `a_pem_file_that_a_gateway_could_not_read_is_refused`. It was not run against the old check, which by reading accepts each of its four files.

**Cost.** None. Whether a key belongs to its certificate is still found out only by the node.
