# One firm on real machines

## The questions

One copy of Lumen and its driver fill most of 32 cores, so these need more machines:

1. What is the first limit that one firm meets, at three times Lumen, and what does each role then cost? That also sizes the next run.
2. Does it stay within 2 s while a machine is lost, and while a zone is lost and returns?
3. Do five voters keep their promises at full size when they don't share one disk, and did a commit wait 5.4 s only because they did?
4. Does one firm at ten times hold a p99 of 250 ms? If not, what is the largest that does?

The first three share one start.

Ten times did not hold. So, on the calmest 60 of its machines:

5. Does three times hold once the machines that lose most time are left out, and do the fixes from the first runs work?
