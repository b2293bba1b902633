# PausedGatewayTest loses its load before the pause

Found by CI, and by two full runs before it. The test was wrong, and no fault of the product showed.

**How it showed.** The test waited a minute for 3,000 commits, and never got them.

**Cause.** Its 200 clients hung up after any second of silence, which was meant to happen after the pause. On 8 busy cores, a cold gateway with 40 clients that each send 100 statements at once took longer than that.
With its errors printed, the clients had all ended with "Read timed out" after 600 commits.

**Fix.** The clients wait for as long as it takes, and the test cuts their connections one second after the pause. The clients, their statements, the pauses, the allowance and the assertions are the same.
