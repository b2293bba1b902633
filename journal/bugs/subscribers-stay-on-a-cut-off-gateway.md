# Some subscribers stayed on a cut-off gateway

Script: `promise/subscribers-stay-on-a-cut-off-gateway`. Found by the checker's `three-failures`, on starved cores.

**How it showed.** Some of Lumen's subscribers stood still for all 28 s of a cut, while the checker's own left within 3.5 s.

**Cause.** A cut-off gateway is silent once, for 1.75 s, and clients leave after 1.5 s. It counted from its last notice or new moment, but a stalled view also repeats its frontier each second.
In the script, silences were as short as 1.39 s. A gateway that lost the controller before the stores used its silence up while lines still flowed, and gave none.

**Fix.** The silence counts from the last thing sent, and each line makes one due again. One notice may follow each line, so an outage of the controller alone costs none.

**Wrong guesses.** That the load's subscribers didn't mind silence: they always do under the checker. And that it took a late client. One whose loop is over 0.25 s late can still miss the silence, and the first sighting can't tell the two causes apart.

| Not chosen | Why |
| --- | --- |
| Fall silent again every few notices | It breaks the promise of a notice each second, for those who have no other gateway. |
| End the stream with an error | A gateway that is only starved would do so too. |

**Test.** `CutOffGatewaySimulationTest`. Its case that loses the controller first failed without the fix. The short silence shows only in the script.

## Clients that are late

Script: `promise/late-cursor-stays-on-a-cut-off-gateway`. Found by a model reading the fix.

A cursor that was between two `FETCH`es missed the silence altogether. It now runs only while the client waits, which also covers a stream whose socket is full.
**Test.** `aCursorThatWasNotFetchingGetsItsSilenceWhenItDoes`.

**Open:** `promise/late-reader-stays-on-a-cut-off-gateway`. A gateway can't see when a stream's client reads. Only a longer silence or an error would reach one that is late, and both break the promise of a notice each second.
A silence of 3.5 s was tried, and taken out again. The script passed with a wait of 2.68 s. But all who stay then miss three notices, and a client that takes 2 s over an event would still meet no silence.
So a cut-off gateway's notices now say that it is, by their code, and the JavaScript package leaves on the first. That takes a silence of the stores too, or an outage of the controller would move every client for nothing.
A client that minds only silence can still stay, so the script stays open. It can also pass by luck, if its client happens to be waiting as the silence begins.
