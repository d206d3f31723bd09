# Realtime reports were misread

A model found it while testing 0.4.0. Scripts: `short-transcriptions-are-free`, `repeated-realtime-report-is-charged-twice`.

**How it showed.** Twenty transcriptions of 0.9 s cost nothing. A repeated final event was billed twice. And details that counted only the text had the rest billed as text too.

**Cause.** Seconds were read as a whole count, nothing remembered which work had reported, and a missing `audio_tokens` meant none.

**Fix.** Seconds are rounded up to tenths. A session remembers its last 256 reports by their ids. Where details count the text and name no audio, what they leave over is audio.

**Left as it was.** A report with no details at all is billed as text, the cheaper reading.

**Tests.** The scripts, and `what_a_report_does_not_count_as_text_or_images_is_audio`.
