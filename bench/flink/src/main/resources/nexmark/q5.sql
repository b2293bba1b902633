-- The auctions with the most bids in each window of 10 s. A window starts every 2 s, and is added up from slices of 2 s,
-- which is also how Flink computes HOP.
WITH slices AS (
  SELECT auction, date_bin(interval '2 seconds', date_time, timestamp '2000-01-01') AS slice, count(*) AS bids
  FROM nexmark.bid GROUP BY 1, 2),
counts AS (
  SELECT auction, start, CAST(sum(bids) AS bigint) AS bids
  FROM slices, generate_series(slice - interval '8 seconds', slice, interval '2 seconds') AS windows (start)
  GROUP BY 1, 2)
SELECT c.auction, c.bids
FROM counts c JOIN (SELECT start, max(bids) AS most FROM counts GROUP BY start) m ON c.start = m.start AND c.bids >= m.most
