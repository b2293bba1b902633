# A serial key ran out while numbers were free

Script: `promise/serial-key-runs-out-while-numbers-are-free`. Found by a model testing writes.

**How it showed.** With the keys 1 to 20,000 loaded, a `smallserial` table refused every new row.

**Cause.** The search doubled its stride after 1,000 taken keys, so as not to hold the loop, and gave up when it overshot.

**Fix.** The search can go on in the next turn, so it [needn't guess](../serial-numbers.md). Bisecting alone was my first thought, but it still fails if the type's last number is taken.

**Test.** `SerialKeysSimulationTest.theNextNumberIsTheFirstThatIsFree`. **Cost.** The first insert after a load with keys makes up to 32,768 lookups.
