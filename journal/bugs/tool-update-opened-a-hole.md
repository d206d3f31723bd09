# An update of the tools was refused, with advice that let any tool through

**Symptom.** `tools: {"add": …}` got 400, and `allow = ["add"]` then passed a web search unpriced.

**Cause.** A tool with no type was named by its first key, and nothing below or beside that was checked.

**Fix.** Updates are opened, and each key of such a tool is checked.

**Tests.** `an_update_of_the_tools_is_judged_by_each_tool_in_it_whatever_else_is_allowed`.
