# One firm on real machines, again

[The first runs](one-firm-on-machines.md) were all void, and ten times Lumen fell 116 s behind. Since then the driver [has been mended](driver-on-time.md).

## The questions

One copy of Lumen and its driver fill half of 32 cores, and one machine has no links that can fill, so these need more machines:

1. Can a driver be on time there, if the machines that lose least time to other guests are given to the clients?
2. At three times Lumen as one firm, is p99 under 250 ms and the worst under 2 s, with right answers? Where do the bytes, packets and cores go?
3. Do views and commits stay within 2 s while a machine, and then a zone, is lost and returns? Commits waited 13 to 15 s before. How much of that was the driver's own way of settling doubts?
4. If three times holds, does ten times, and does it work off a minute's backlog?
