# A busy gateway never gave up a stream whose backend fell silent

Test: `a_pump_whose_backend_falls_silent_times_out`. A model found it by reading.

**How it showed.** A backend may be silent for ten minutes, and the call then fails. On a gateway that gathered events, it stayed open for as long as its caller did, with its reserve.

**Cause.** Each look at a steady stream began a new read, and each read set its deadline from the present. So the alarm woke the stream, and that moved the alarm.

**Fix.** The deadline runs from when the backend last sent something. That also saves two readings of the clock for each piece.
