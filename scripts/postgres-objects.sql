-- Gives the names, numbers and types of what PostgreSQL 18 has built in, for a gateway's catalogs:
--   psql -XqAt -f scripts/postgres-objects.sql > query/pgcatalog/src/main/resources/io/freshet/pgcatalog/postgres-objects.tsv
-- Each section has its name, a line of columns, and rows in COPY's text format.
\echo # relations
COPY (
    SELECT oid, relnamespace::regnamespace AS schema, relname, relkind,
        (SELECT string_agg(attname || ':' || atttypid || CASE WHEN attnotnull THEN '!' ELSE '' END, ' ' ORDER BY attnum)
         FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0) AS columns
    FROM pg_class c WHERE oid < 16384 AND relkind IN ('r', 'v') ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_namespace
COPY (SELECT oid, nspname FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema') ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_type
COPY (
    SELECT oid, typname, typnamespace, typlen, typbyval, typtype, typcategory, typispreferred, typdelim, typsubscript::oid, typelem, typarray,
        typinput::oid, typoutput::oid, typreceive::oid, typsend::oid, typmodin::oid, typmodout::oid, typalign, typstorage,
        typbasetype, typtypmod, typcollation
    FROM pg_type t WHERE oid < 16384 AND typtype <> 'c' AND NOT EXISTS (SELECT FROM pg_type WHERE oid = t.typelem AND typtype = 'c')
    ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_proc
COPY (
    SELECT oid, proname, prokind, proisstrict, proretset, provolatile, proparallel, provariadic, prorettype, proargtypes
    FROM pg_proc p WHERE pronamespace = 'pg_catalog'::regnamespace AND proname !~ '^binary_upgrade'
        AND ('internal'::regtype <> ALL (proargtypes) OR EXISTS (SELECT FROM pg_type WHERE p.oid IN (typreceive, typsubscript))
            OR oid IN (SELECT amhandler FROM pg_am) OR proname = 'enum_recv')
    ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_operator
COPY (
    SELECT oid, oprname, oprkind, oprleft, oprright, oprresult, oprcode::oid
    FROM pg_operator WHERE oid < 16384 ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_cast
COPY (SELECT oid, castsource, casttarget, castfunc, castcontext, castmethod FROM pg_cast WHERE oid < 16384 ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_range
COPY (SELECT rngtypid, rngsubtype, rngmultitypid, rngsubopc FROM pg_range WHERE rngtypid < 16384 ORDER BY 1) TO STDOUT (HEADER);
\echo # pg_am
COPY (SELECT oid, amname, amhandler::oid, amtype FROM pg_am WHERE amname IN ('heap', 'btree') ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_opfamily
COPY (SELECT oid, opfmethod, opfname FROM pg_opfamily WHERE opfmethod = 403 AND oid < 16384 ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_opclass
COPY (
    SELECT oid, opcmethod, opcname, opcfamily, opcintype, opcdefault
    FROM pg_opclass WHERE opcmethod = 403 AND opcdefault AND oid < 16384 ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_language
COPY (SELECT oid, lanname, lanpltrusted FROM pg_language WHERE lanname IN ('internal', 'sql') ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_tablespace
COPY (SELECT oid, spcname FROM pg_tablespace WHERE oid < 16384 ORDER BY oid) TO STDOUT (HEADER);
\echo # pg_collation
COPY (
    SELECT oid, collname, collprovider, collencoding, collcollate, collctype, colllocale
    FROM pg_collation WHERE oid < 10000 ORDER BY oid) TO STDOUT (HEADER);
