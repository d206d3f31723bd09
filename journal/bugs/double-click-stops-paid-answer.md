# A double click paid for an answer and stopped it

**Found by** a tester (a model), with `tests/bugs/double-click-stops-paid-answer`, which is the test. Three of three double clicks paid for nothing.

**Cause.** The first click turns Send into Stop. A double click on Stop could likewise send the restored prompt again.

**Fix.** No button of the page heeds a second click. Taps and keys carry no count, so Send and Stop also take presses within half a second for one, and a held Enter sends once.

The first fix ignored a held Enter only in the prompt. A tester (a model) held it on the button: `tests/bugs/held-enter-stops-paid-answer`. Now no button heeds it.

**Cost.** The button cannot stop a call in the half second after it was pressed. Escape can.
