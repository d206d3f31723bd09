# A job with no report: failed and charged, or finished and free

Scripts: `unknown-failure-costs-max-units`, `unmarked-stream-is-free`. Both were left by earlier fixes, and found by the models that made and tested those: see [failed-job-costs-max-units](failed-job-costs-max-units.md).

**How it showed.** On a route where the request fixes no units and the backend reports none, `{"outcome": "gave up"}` and `[DONE]` cost `max_units`. So did a film that an orderly close cut short. And 100 frames with no `[DONE]` cost only the base fee.

**Cause.** Success was assumed unless a known word denied it, and there is no end to the words for failure.

**Fix.** The list is turned round. A last event that brings new words and no answer must say that the job went well, or the reserve is not due. A word that is missing from that list costs the provider, who can report units, and never the caller.
A film that ends with its connection can have no trailer, so it is withheld like one with a length.

**Tests.** In the meter, `a_stream_that_closes_with_unknown_words_costs_no_units`, and in the gateway a new case of `an_answer_that_cannot_be_paid_for_is_withheld`. Both were seen to fail without the fix. An older case had such a film cost its reserve, and now sends it in chunks.

**Cost.** An unreported job that closes with an unknown word of success goes for the base fee.

**Still open.** `unmarked-stream-is-free` has no fix. Take a backend that sends 100 frames and ends, and one that was to send 200 and a report, and dies after 100 behind a proxy that ends the reply in good order, as nginx does by default.
The gateway gets the same bytes from both. It has passed them on, since the second might have lived and a stream must flow. So it either charges the failed job, or gives away the finished one. These were weighed:

| Way | Why not |
|---|---|
| Charge `max_units` | A crash costs the caller hundreds of times the finished job |
| Charge one unit, or one for each event | The script would pass, and the job would still be nearly free, or the failure dear |
| Hold the stream until its report | No stream that reports at its end would flow |
| Hold back the last event | It delays every event by one, and gives away all the others |
| Take `"status": "done"` for the end | A step says the same, which is how `upload.completed` once cost the reserve |

The same proxy makes an unreported film in chunks look whole when it is cut, and that costs its reserve, as does a cut one of over 16 MiB that ends with its connection. A backend that reports its units has neither problem.
