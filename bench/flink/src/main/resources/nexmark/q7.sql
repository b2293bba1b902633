-- The highest bids of each 10 s.
SELECT b.auction, b.price, b.bidder, b.date_time, b.extra
FROM nexmark.bid b JOIN (
  SELECT date_bin(interval '10 seconds', date_time, timestamp '2000-01-01') + interval '10 seconds' AS window_end,
    max(price) AS highest
  FROM nexmark.bid GROUP BY 1) m ON b.price = m.highest
WHERE b.date_time BETWEEN m.window_end - interval '10 seconds' AND m.window_end
