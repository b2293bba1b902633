-- PostgreSQL chooses among built-in and made functions together, and takes an untyped literal for a string first.
CREATE FUNCTION kind(x float8) RETURNS text LANGUAGE sql RETURN 'number';
CREATE FUNCTION kind(x varchar) RETURNS text LANGUAGE sql RETURN 'string';
SELECT kind('1');
CREATE FUNCTION round(x float8, places int) RETURNS numeric LANGUAGE sql RETURN 99;
SELECT round(5, 1);
