# The JavaScript package rounded big integers

**How it showed.** A model testing live queries got two ids beyond 2<sup>53</sup> as one number, on Node.js 20.

**Cause.** The package relied on the source text that only newer engines give a reviver.

**Fix.** It quotes such integers before it parses, in one pass that keeps track of whether it is inside a string.

**Tried.** A pattern that matches whole strings was shorter, but an engine's stack grows with a long string's escapes.

**Test.** [`javascript-package-rounds-big-integers`](../../testing/bugs/wrong/javascript-package-rounds-big-integers.py), which switches the feature off.

**Cost.** None for an event without a run of 16 digits.
