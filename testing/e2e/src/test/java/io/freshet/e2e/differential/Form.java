package io.freshet.e2e.differential;

import static io.freshet.e2e.differential.Type.ARRAY;
import static io.freshet.e2e.differential.Type.BOOLEAN;
import static io.freshet.e2e.differential.Type.BYTEA;
import static io.freshet.e2e.differential.Type.DATE;
import static io.freshet.e2e.differential.Type.FLOAT;
import static io.freshet.e2e.differential.Type.INTEGER;
import static io.freshet.e2e.differential.Type.INTERVAL;
import static io.freshet.e2e.differential.Type.JSONB;
import static io.freshet.e2e.differential.Type.MONEY;
import static io.freshet.e2e.differential.Type.NUMERIC;
import static io.freshet.e2e.differential.Type.TEXT;
import static io.freshet.e2e.differential.Type.TIMESTAMP;
import static io.freshet.e2e.differential.Type.UUID;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A function or operator that never fails, with the types of its operands. */
record Form(Type result, String template, List<Type> operands) {
    private static final Map<Type, List<Form>> BY_RESULT = Stream.of(
                    form(INTEGER, "({} + {})", INTEGER, INTEGER),
                    form(INTEGER, "({} - {})", INTEGER, INTEGER),
                    form(INTEGER, "({}::bigint * {} % 5)", INTEGER, INTEGER),
                    form(INTEGER, "({} / 2)", INTEGER),
                    form(INTEGER, "({} / nullif({}, 0))", INTEGER, INTEGER),
                    form(INTEGER, "abs({})", INTEGER),
                    form(INTEGER, "length({})", TEXT),
                    form(INTEGER, "{}::integer", BOOLEAN),
                    form(INTEGER, "(({} - {}) % 7)", DATE, DATE),
                    form(INTEGER, "strpos({}, {})", TEXT, TEXT),
                    form(INTEGER, "regexp_count({}, '[ab]')", TEXT),
                    form(INTEGER, "octet_length({})", BYTEA),
                    form(INTEGER, "cardinality({})", ARRAY),
                    form(INTEGER, "({})[{} % 3]", ARRAY, INTEGER),
                    form(TEXT, "({} || {})", TEXT, TEXT),
                    form(TEXT, "substring({} FROM 1 FOR 1)", TEXT),
                    form(TEXT, "upper({})", TEXT),
                    form(TEXT, "{}::text", INTEGER),
                    form(TEXT, "{}::text", MONEY),
                    form(TEXT, "concat_ws('-', {}, {})", TEXT, INTEGER),
                    form(TEXT, "split_part({}, 'b', 1)", TEXT),
                    form(TEXT, "regexp_replace({}, '^a+', 'B')", TEXT),
                    form(TEXT, "lpad({}, 2, 'a')", TEXT),
                    form(TEXT, "format('%s:%L', {}, {})", BOOLEAN, TEXT),
                    form(TEXT, "to_char({}, 'IYYY-IW Dy HH12am')", TIMESTAMP),
                    form(TEXT, "to_char({}, 'FM990.0')", MONEY),
                    form(TEXT, "left({}::text, 1)", UUID),
                    form(TEXT, "encode({}, 'hex')", BYTEA),
                    form(TEXT, "jsonb_typeof({})", JSONB),
                    form(TEXT, "array_to_string({}, 'a')", ARRAY),
                    form(BOOLEAN, "({} LIKE 'a%')", TEXT),
                    form(BOOLEAN, "({} ~* '^(a|b)$')", TEXT),
                    form(BOOLEAN, "({} = {})", INTEGER, NUMERIC),
                    form(BOOLEAN, "({} = {})", MONEY, NUMERIC),
                    form(BOOLEAN, "({} < {})", INTEGER, FLOAT),
                    form(BOOLEAN, "({} <= {})", DATE, TIMESTAMP),
                    form(BOOLEAN, "(({}, {}) < ({}, {}))", INTEGER, TEXT, INTEGER, TEXT),
                    form(BOOLEAN, "({} IS NOT TRUE)", BOOLEAN),
                    form(BOOLEAN, "({} @> {})", JSONB, JSONB),
                    form(BOOLEAN, "({} && {})", ARRAY, ARRAY),
                    form(BOOLEAN, "({} <> ALL ({}::bigint[]))", INTEGER, ARRAY),
                    form(
                            BOOLEAN,
                            "(({}::timestamp, {}::timestamp) OVERLAPS (now()::timestamp, {}))",
                            TIMESTAMP,
                            TIMESTAMP,
                            INTERVAL),
                    form(BOOLEAN, "(now() - {} >= {})", TIMESTAMP, INTERVAL),
                    form(BOOLEAN, "({} - now() > {})", TIMESTAMP, INTERVAL),
                    form(BOOLEAN, "(now() BETWEEN {} AND {} + {})", TIMESTAMP, TIMESTAMP, INTERVAL),
                    form(BOOLEAN, "(extract(epoch FROM now() - {}) / 3600 > 12)", TIMESTAMP),
                    form(BOOLEAN, "(date_part('day', {} - now()) >= 0)", TIMESTAMP),
                    form(MONEY, "({} + {})", MONEY, MONEY),
                    form(MONEY, "({} * {})", MONEY, INTEGER),
                    form(MONEY, "round({}, 2)", NUMERIC),
                    form(NUMERIC, "({} - {})", NUMERIC, NUMERIC),
                    form(NUMERIC, "({} * {})", NUMERIC, INTEGER),
                    form(NUMERIC, "({} / 3)", MONEY),
                    form(NUMERIC, "{}::numeric", INTEGER),
                    form(NUMERIC, "sqrt(abs({}))", MONEY),
                    form(NUMERIC, "extract(day FROM {})", TIMESTAMP),
                    form(DATE, "({} + ({} % 3)::integer)", DATE, INTEGER),
                    form(DATE, "{}::date", TIMESTAMP),
                    form(TIMESTAMP, "date_trunc('day', {})", TIMESTAMP),
                    form(TIMESTAMP, "({} + {})", TIMESTAMP, INTERVAL),
                    form(TIMESTAMP, "({} AT TIME ZONE 'Asia/Kolkata')", TIMESTAMP),
                    form(TIMESTAMP, "date_bin('7 hours', {}, '2024-01-01')", TIMESTAMP),
                    form(INTERVAL, "({} - {})", TIMESTAMP, TIMESTAMP),
                    form(INTERVAL, "({} + {})", INTERVAL, INTERVAL),
                    form(INTERVAL, "make_interval(hours => ({} % 30)::integer)", INTEGER),
                    form(FLOAT, "({} - {})", FLOAT, FLOAT),
                    form(FLOAT, "floor({} / 2)", FLOAT),
                    form(FLOAT, "{}::float8", INTEGER),
                    form(UUID, "md5({})::uuid", TEXT),
                    form(BYTEA, "({} || {})", BYTEA, BYTEA),
                    form(BYTEA, "convert_to({}, 'UTF8')", TEXT),
                    form(JSONB, "({} -> 'b')", JSONB),
                    form(JSONB, "({} || {})", JSONB, JSONB),
                    form(JSONB, "jsonb_build_object('a', {}, 'b', {})", NUMERIC, ARRAY),
                    form(JSONB, "to_jsonb({})", TEXT),
                    form(ARRAY, "ARRAY[{}, {}]::bigint[]", INTEGER, INTEGER),
                    form(ARRAY, "({} || {})", ARRAY, ARRAY),
                    form(ARRAY, "({})[2:]", ARRAY),
                    form(ARRAY, "array_remove({}, {}::bigint)", ARRAY, INTEGER))
            .collect(Collectors.groupingBy(Form::result));

    static Form giving(Type result, Dice dice) {
        return dice.pick(BY_RESULT.get(result));
    }

    private static Form form(Type result, String template, Type... operands) {
        return new Form(result, template, List.of(operands));
    }
}
