-- The average winning price in each category. Flink's average of integers is rounded down anyway.
SELECT category, CAST(floor(avg(winning)) AS bigint) AS average
FROM (
  SELECT a.category, max(b.price) AS winning
  FROM nexmark.auction a JOIN nexmark.bid b ON a.id = b.auction
  WHERE b.date_time BETWEEN a.date_time AND a.expires
  GROUP BY a.id, a.category) closed
GROUP BY category
