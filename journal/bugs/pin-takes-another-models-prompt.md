# A pin took the prompts of another version of its model

`pin-takes-another-models-prompt` was found by a tester, which was a model.

**How it showed.** With `llama3` pinned to acme, a call to `/v1/models/llama3:70b` went to acme too, with its prompt and its money. So did Bedrock's `/model/anthropic.claude-v2:1/invoke`.

**Cause.** The [new reader of models](pinned-models-prompt-goes-to-default.md) took whatever followed a path's last colon for a method, such as Gemini's `generateContent`.

**Fix.** It is a method only if it is letters in camel case, or one of a few plain verbs. Anything else is part of the name. A list of all methods would send a pinned model's prompts to `default` whenever a vendor added one.

**Test.** Six rows of `only_the_owners_names_and_pins_choose_and_they_come_off`.

**Limits.** A tag that looks like a method, as in `llama3:myTag`, is still taken for one.
