# PausedGatewayTest loses its load before the pause

Found by CI, and by two full runs before it. The test was wrong, and no fault of the product showed.

**How it showed.** The test waited a minute for 3,000 commits, and never got them.

**Cause.** Its 200 clients hung up after any second of silence, which was meant to happen after the pause. On 8 busy cores, a cold gateway with 40 clients that each send 100 statements at once took longer than that.
With its errors printed, the clients had all ended with "Read timed out" after 600 commits.

**Fix.** The clients wait for as long as it takes, and the test cuts their connections one second after the pause. The clients, their statements, the pauses, the allowance and the assertions are the same.

**Second reader.** A tester who had not written the change agreed that the old test was wrong. With `LeaderWriter`'s wait after a pause taken out, the new one saw late commits in 5 of 20 pauses, where the old had seen them in 2 and 5 of 16.
A stall of 1.8 s before the pause would still fail it, by `57P03`.
