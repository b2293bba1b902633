# A view that was moved out slows no writer (open)

Script: `promise/view-that-was-moved-out-slows-no-writer`. Found by the developer, in [the trials of the throttle](bug-long-step-released-the-throttle.md).

**How it shows.** A slow view that had been moved out of its group fell 54 s behind in two minutes, and its writers kept their rate. P93 has no such exception.

**Cause.** `Setbacks` exempts such a view on purpose.

**Tried.** Taking the exemption out (`5b6a4c39`). It was undone: by reading, one runaway view would then slow its sources to nearly nothing, against P84.
Not tried: telling a view that is merely slow from one that explodes, and slowing writers only by a bounded share.
