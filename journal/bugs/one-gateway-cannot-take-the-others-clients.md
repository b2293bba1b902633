# One gateway could not take the other's clients

Found by the developer, in the benchmark's `node-loss` and `rolling-restart` at full size. It was caused by
[the fix for running out of files](gateway-runs-out-of-files.md).

**How it showed.** When a gateway was killed or restarted, views seemed 13 to 18 s behind for its subscribers, and one run ended with
"sorry, too many clients already".

**Cause.** The gateway kept half its files, up to 8,192, and a quarter as many again. Under that machine's limit of 20,000 it served
9,760 clients, and Lumen has over 12,000. The steady runs that checked the fix use two gateways, and never met it.

**Fix.** It keeps an eighth, at least 1,024 and at most 8,192, and never over half. That leaves 16,875 of 20,000.

**Test.** `ConnectionLimitTest.oneGatewayCanTakeAllOfLumensClientsUnderAUsualLimit`.

**Cost.** Between limits of 2,048 and 65,536 files, fewer are left for views that spill.
