CREATE TABLE nexmark.person (
  id bigint PRIMARY KEY, name text, email text, credit_card text, city text, state text, date_time timestamp, extra text);
CREATE TABLE nexmark.auction (
  id bigint PRIMARY KEY, item_name text, description text, initial_bid bigint, reserve bigint, date_time timestamp,
  expires timestamp, seller bigint, category bigint, extra text);
CREATE TABLE nexmark.bid (
  id bigint PRIMARY KEY, auction bigint, bidder bigint, price bigint, date_time timestamp, extra text);
