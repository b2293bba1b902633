-- Chorus, a music service: the benchmark's second workload. Each schema is a source.

CREATE TABLE library.artists (
  id      integer PRIMARY KEY,
  name    text    NOT NULL,
  label   integer NOT NULL,
  country text    NOT NULL
);

CREATE TABLE library.tracks (
  id        integer PRIMARY KEY,
  artist_id integer NOT NULL,
  genre     text    NOT NULL,
  seconds   integer NOT NULL,
  explicit  boolean NOT NULL,
  year      integer NOT NULL
);

CREATE TABLE members.listeners (
  id      integer PRIMARY KEY,
  country text    NOT NULL,
  plan    text    NOT NULL,
  age     integer NOT NULL
);

CREATE TABLE members.payments (
  id          bigint  PRIMARY KEY,
  listener_id integer NOT NULL,
  cents       integer NOT NULL,
  method      text    NOT NULL,
  state       text    NOT NULL
);

CREATE TABLE playback.plays (
  id          bigint    PRIMARY KEY,
  listener_id integer   NOT NULL,
  track_id    integer   NOT NULL,
  device      text      NOT NULL,
  country     text      NOT NULL,
  state       text      NOT NULL,
  seconds     integer   NOT NULL,
  started_at  timestamp NOT NULL
);

CREATE TABLE playback.ratings (
  id          bigint  PRIMARY KEY,
  listener_id integer NOT NULL,
  track_id    integer NOT NULL,
  stars       integer NOT NULL
);
