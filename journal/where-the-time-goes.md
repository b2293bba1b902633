# Where the time goes

The question for a quiet machine of 32 cores: with Lumen at full size, steady and with a big transaction of 1 and 10 million rows, what does each
role compute, send and wait for, which nodes finish last, and what breaks first as the rate rises?
