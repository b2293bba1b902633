package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.AggregateParts;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Pattern;

/** The aggregates that are expressions over others: those that make JSON, and the statistics of two variables. */
final class DerivedAggregates {
    private static final Pattern JSON = Pattern.compile("jsonb?_(object_)?agg");
    private static final Pattern STATISTICS =
            Pattern.compile("corr|covar_(pop|samp)|regr_(count|avg[xy]|s(xx|xy|yy)|slope|intercept|r2)");

    private final Resolver resolver;
    private final BiFunction<String, List<Expr>, Expr> aggregate;

    /** @param aggregate gives the result of a plain aggregate, by name, over the same rows as the derived one */
    DerivedAggregates(Resolver resolver, BiFunction<String, List<Expr>, Expr> aggregate) {
        this.resolver = resolver;
        this.aggregate = aggregate;
    }

    static boolean has(String name) {
        return JSON.matcher(name).matches() || STATISTICS.matcher(name).matches();
    }

    Expr of(String name, List<Expr> arguments, boolean distinct) {
        boolean list = name.matches("jsonb?_agg");
        boolean numbers = arguments.stream()
                .allMatch(value -> Resolver.canCast(value.type(), SqlType.FLOAT8, CastContext.IMPLICIT));
        if (arguments.size() != (list ? 1 : 2) || (!numbers && !name.startsWith("json"))) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "function " + name + " does not exist for " + Lists.map(arguments, Expr::type));
        }
        if (list) {
            return jsonList(name.startsWith("jsonb"), Resolver.determinate(arguments.getFirst()), distinct);
        }
        if (distinct) {
            throw SqlException.unsupported("DISTINCT in " + name + "()");
        }
        return name.startsWith("json")
                ? jsonObject(name.startsWith("jsonb"), arguments)
                : statistic(name, arguments.getFirst(), arguments.getLast());
    }

    /** The mean of the values whose partners are not NULL. */
    private Expr mean(Expr value, Expr partner) {
        Expr paired = Conditions.choose(
                Conditions.isNotNull(real(partner)), real(value), Exprs.nullOf(SqlType.FLOAT8), SqlType.FLOAT8);
        return aggregate.apply("avg", List.of(paired));
    }

    private Expr real(Expr value) {
        return resolver.cast(value, SqlType.FLOAT8, CastContext.IMPLICIT);
    }

    private Expr statistic(String name, Expr y, Expr x) {
        return switch (name) {
            case "regr_avgx" -> mean(x, y);
            case "regr_avgy" -> mean(y, x);
            default -> fromSums(name, exact(y), exact(x));
        };
    }

    private Expr jsonList(boolean binary, Expr value, boolean distinct) {
        boolean nested = value.type().isArray() || RowValues.isRow(value);
        Expr element = nested ? call(binary && !distinct ? "to_jsonb" : "to_json", value) : value;
        Expr array = aggregate.apply("array_agg", List.of(element));
        return binary
                ? call("to_jsonb", array)
                : call(AggregateParts.JSON_LIST, array, nested ? Exprs.TRUE : Exprs.FALSE);
    }

    /** Each pair is made an object of its own, whose braces are then dropped. */
    private Expr jsonObject(boolean binary, List<Expr> pair) {
        Expr object = resolver.cast(
                resolver.function(binary ? "jsonb_build_object" : "json_build_object", pair),
                SqlType.TEXT,
                CastContext.EXPLICIT);
        Expr member = call("left", call("right", object, Exprs.int4(-1)), Exprs.int4(-1));
        Expr members = aggregate.apply("string_agg", List.of(member, Exprs.text(", ")));
        return resolver.cast(
                call("||", call("||", Exprs.text("{ "), members), Exprs.text(" }")),
                binary ? SqlType.JSONB : SqlType.JSON,
                CastContext.EXPLICIT);
    }

    /** From exact sums, so that nothing is lost when large terms cancel. */
    private Expr fromSums(String name, Expr givenY, Expr givenX) {
        Expr x =
                Conditions.choose(Conditions.isNotNull(givenY), givenX, Exprs.nullOf(SqlType.NUMERIC), SqlType.NUMERIC);
        Expr y =
                Conditions.choose(Conditions.isNotNull(givenX), givenY, Exprs.nullOf(SqlType.NUMERIC), SqlType.NUMERIC);
        Expr n = aggregate.apply("count", List.of(x));
        return switch (name) {
            case "regr_count" -> n;

            case "regr_sxx" -> ratio(spread(n, x, x), n);
            case "regr_syy" -> ratio(spread(n, y, y), n);
            case "regr_sxy" -> ratio(spread(n, x, y), n);
            case "covar_pop" -> ratio(spread(n, x, y), times(n, n));
            case "covar_samp" -> ratio(spread(n, x, y), times(n, call("-", n, Exprs.int8(1))));
            case "regr_slope" -> ratio(spread(n, x, y), spread(n, x, x));
            case "regr_intercept" ->
                ratio(
                        call("-", times(sum(y), spread(n, x, x)), times(sum(x), spread(n, x, y))),
                        times(n, spread(n, x, x)));
            case "regr_r2" ->
                ifConstant(
                        n,
                        x,
                        Exprs.nullOf(SqlType.FLOAT8),
                        ifConstant(n, y, real(Exprs.int4(1)), determination(n, x, y)));
            default ->
                ifConstant(
                        n,
                        x,
                        Exprs.nullOf(SqlType.FLOAT8),
                        ifConstant(
                                n,
                                y,
                                Exprs.nullOf(SqlType.FLOAT8),
                                call("*", call("sqrt", determination(n, x, y)), call("sign", spread(n, x, y)))));
        };
    }

    /** A variable that is the same in every row decides the result, even if the other one is infinite or NaN. */
    private Expr ifConstant(Expr n, Expr variable, Expr result, Expr otherwise) {
        return Conditions.choose(
                resolver.operator("=", spread(n, variable, variable), Exprs.int4(0)),
                result,
                otherwise,
                SqlType.FLOAT8);
    }

    private Expr determination(Expr n, Expr x, Expr y) {
        return ratio(times(spread(n, x, y), spread(n, x, y)), times(spread(n, x, x), spread(n, y, y)));
    }

    /** n times the sum of the products of the deviations from the means. */
    private Expr spread(Expr n, Expr first, Expr second) {
        return call("-", times(n, sum(times(first, second))), times(sum(first), sum(second)));
    }

    private Expr exact(Expr value) {
        return call(AggregateParts.EXACT, value);
    }

    private Expr sum(Expr value) {
        return aggregate.apply("sum", List.of(value));
    }

    private Expr times(Expr first, Expr second) {
        return call("*", resolver.cast(first, SqlType.NUMERIC, CastContext.IMPLICIT), second);
    }

    private Expr ratio(Expr dividend, Expr divisor) {
        return call(AggregateParts.RATIO, dividend, divisor);
    }

    private Expr call(String name, Expr... arguments) {
        return resolver.function(name, List.of(arguments));
    }
}
