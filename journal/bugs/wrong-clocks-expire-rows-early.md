# Wrong clocks made rows expire early

Scripts: `lost/short-leap-of-the-clock-expires-rows-early`, `lost/minority-of-wrong-clocks-expires-rows-early`. A model reading the code suspected it, and one testing those suspicions showed it.

**How it showed.** A table kept its rows for 30 days. The only machine's clock was a year ahead for 40 s, and the table was empty. So it was with two wrong clocks of five, while two other machines were away.

**Cause.** Expiry took the cluster's time for surely past. That doubts a leap for only 30 s unless a view reads it, and follows any leap in the end.

**Fix.** Expiry has [a time of its own](../expirys-own-time.md), which has the options and the cost.

**Tests.** `ExpirySimulationTest.noRowGoesEarlyWhateverTheClocksDo` deals leaps to any number of clocks, with kills and losses of power. All eight seeds fail without the fix.
`aRestartMakesNothingLateAndARebootWaitsForAnOperator` bounds the lateness.
