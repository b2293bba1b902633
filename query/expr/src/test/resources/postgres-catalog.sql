-- Gives postgres-catalog.txt. To make it again: psql -XAt -f postgres-catalog.sql
WITH overloads (name, types, variadic_type) AS (
    SELECT proname, (proargtypes::oid[])[0:count - 1], provariadic
    FROM pg_proc, generate_series(pronargs - pronargdefaults, pronargs::int) count
    WHERE pronamespace = 'pg_catalog'::regnamespace AND proname !~ '^binary_upgrade' AND 'internal'::regtype <> ALL (proargtypes)
    UNION ALL
    SELECT oprname, array_remove(ARRAY[oprleft, oprright], 0), 0 FROM pg_operator WHERE oprnamespace = 'pg_catalog'::regnamespace),
written (name, parameters) AS (
    SELECT name, '(' || array_to_string(ARRAY(
        SELECT CASE WHEN typname ~ '^_' THEN substr(typname, 2) || '[]' ELSE typname END
        FROM unnest(types) WITH ORDINALITY given (type, place)
        JOIN pg_type ON oid = CASE WHEN place = cardinality(types) AND variadic_type <> 0 THEN variadic_type ELSE type END
        ORDER BY place), ',') || CASE WHEN variadic_type = 0 OR types = '{}' THEN ')' ELSE '...)' END
    FROM overloads)
SELECT 'function ' || name || ' ' || string_agg(DISTINCT parameters, ' ') FROM written GROUP BY name
UNION ALL
SELECT 'relation ' || relnamespace::regnamespace || '.' || relname || ' '
    || (SELECT string_agg(attname, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)
FROM pg_class c WHERE oid < 16384 AND relkind IN ('r', 'v')
UNION ALL
SELECT 'type ' || CASE WHEN typnamespace = 'pg_catalog'::regnamespace THEN '' ELSE typnamespace::regnamespace || '.' END
    || typname || ' ' || typcategory::text
FROM pg_type WHERE oid < 16384 AND typname !~ '^_' AND typtype <> 'c'
ORDER BY 1
