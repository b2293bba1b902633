-- A transaction replaces a view so that it no longer reads another, and drops that one. PostgreSQL commits, and Freshet gives 2BP01.
CREATE TABLE a.t (id int PRIMARY KEY);
CREATE MATERIALIZED VIEW inner_view AS SELECT id FROM a.t;
CREATE MATERIALIZED VIEW outer_view AS SELECT id FROM inner_view;
CREATE OR REPLACE MATERIALIZED VIEW outer_view AS SELECT id FROM a.t; DROP MATERIALIZED VIEW inner_view CASCADE;

-- PostgreSQL counts PREPARE as the transaction's first query, and gives 25001. Freshet begins the block.
PREPARE one AS SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE;
ROLLBACK;
