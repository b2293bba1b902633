-- The bids in one category, each with its auction.
SELECT b.auction, b.bidder, b.price, b.date_time AS bid_time, b.extra AS bid_extra,
  a.item_name, a.description, a.initial_bid, a.reserve, a.date_time, a.expires, a.seller, a.category, a.extra
FROM nexmark.bid b JOIN nexmark.auction a ON b.auction = a.id
WHERE a.category = 10
