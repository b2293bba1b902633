package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import io.freshet.plan.WindowCall.Ranking;
import io.freshet.sql.ast.Expression.Call;
import io.freshet.sql.ast.WindowSpec;
import io.freshet.sql.bind.Windows.Window;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.WrittenCalls;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Binds a call with OVER, in terms of the few kinds of {@link WindowCall}. */
final class WindowBinder {
    static final Frame WHOLE_PARTITION = new Frame(new Edge.Unbounded(), new Edge.Unbounded());

    private static final Frame UP_TO_PEERS = new Frame(new Edge.Unbounded(), new Edge.Peers(0));
    private static final AggregateCall COUNT = AggregateCall.of(AggregateKind.COUNT, List.of(), SqlType.INT8);

    /** Each function, with the numbers of arguments that it takes. */
    private static final Map<String, List<Integer>> FUNCTIONS = Map.ofEntries(
            Map.entry("row_number", List.of(0)),
            Map.entry("rank", List.of(0)),
            Map.entry("dense_rank", List.of(0)),
            Map.entry("percent_rank", List.of(0)),
            Map.entry("cume_dist", List.of(0)),
            Map.entry("ntile", List.of(1)),
            Map.entry("lag", List.of(1, 2, 3)),
            Map.entry("lead", List.of(1, 2, 3)),
            Map.entry("first_value", List.of(1)),
            Map.entry("last_value", List.of(1)),
            Map.entry("nth_value", List.of(2)));

    private final Context context;
    private final Resolver resolver;
    private final Scope scope;
    private final ExpressionBinder expressions;

    WindowBinder(Context context, Scope scope, ExpressionBinder expressions) {
        this.context = context;
        this.resolver = context.resolver;
        this.scope = scope;
        this.expressions = expressions;
    }

    static boolean isWindowFunction(String name) {
        return FUNCTIONS.containsKey(name);
    }

    Expr bind(Call call, WindowSpec over) {
        scope.level().clause().checkWindowFunction();
        if (call.options().distinct() || !call.options().order().isEmpty()) {
            throw SqlException.unsupported("DISTINCT or ORDER BY in the arguments of a window function");
        }
        return scope.level().within(Clause.WINDOW, () -> {
            FrameBinder.Framed framed = new FrameBinder(context, expressions).bind(over, scope.level().windows);
            if (AggregateBinder.isAggregate(call.function().name())) {
                return new AggregateBinder(context, scope, expressions)
                        .express(
                                call,
                                new RowValues(context, scope, expressions).arguments(call),
                                aggregate ->
                                        add(framed.window(), new WindowCall.Aggregated(aggregate, framed.frame())));
            }
            return function(call, framed.window(), framed.frame());
        });
    }

    private Expr function(Call call, Window window, Frame frame) {
        String name = call.function().name();
        List<Expr> arguments = expressions.bindAll(call.arguments());
        if (!FUNCTIONS.getOrDefault(name, List.of()).contains(arguments.size())) {
            resolver.function(name, arguments);
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "OVER specified, but " + name + " is not a window function nor an aggregate function");
        }
        if (call.options().filter() != null) {
            throw SqlException.unsupported("FILTER for a window function that is not an aggregate");
        }
        Expr result = switch (name) {
            case "percent_rank" -> percentRank(window);
            case "cume_dist" -> ratio(add(window, new WindowCall.Aggregated(COUNT, UP_TO_PEERS)), size(window));
            case "ntile" -> tile(window, constant(name, arguments.getFirst()));
            case "lag", "lead" -> shift(window, name, arguments);
            case "first_value" -> pick(window, arguments.getFirst(), 1, frame);
            case "last_value" -> pick(window, arguments.getFirst(), WindowCall.Pick.LAST, frame);
            case "nth_value" ->
                pick(window, arguments.getFirst(), positive(name, constant(name, arguments.get(1))), frame);
            default -> rank(window, Ranking.valueOf(name.toUpperCase(Locale.ROOT)));
        };
        int countAt = name.equals("ntile") ? 0 : 1;
        // Even a constant can be NULL, as one of the ConstantKeys.
        return countAt < arguments.size() && arguments.get(countAt) instanceof Expr.Coalesce count
                ? Conditions.choose(new Expr.IsNull(count), Exprs.nullOf(result.type()), result, result.type())
                : result;
    }

    private Expr rank(Window window, Ranking ranking) {
        return add(window, new WindowCall.Rank(ranking));
    }

    private Expr size(Window window) {
        return add(new Window(window.partition(), List.of()), new WindowCall.Aggregated(COUNT, WHOLE_PARTITION));
    }

    private Expr percentRank(Window window) {
        Expr others = resolver.function("greatest", List.of(minusOne(size(window)), Exprs.int8(1)));
        return ratio(minusOne(rank(window, Ranking.RANK)), others);
    }

    /** The first {@code size % tiles} tiles have one row more than the others. */
    private Expr tile(Window window, long count) {
        Expr tiles = Exprs.int8(positive("ntile", count));
        Expr before = minusOne(rank(window, Ranking.ROW_NUMBER));
        Expr small = resolver.operator("/", size(window), tiles);
        Expr large = resolver.operator("+", small, Exprs.int8(1));
        Expr largeTiles = resolver.operator("%", size(window), tiles);
        Expr index = Conditions.choose(
                resolver.operator("<", before, resolver.operator("*", largeTiles, large)),
                resolver.operator("/", before, large),
                resolver.operator("/", resolver.operator("-", before, largeTiles), small),
                SqlType.INT8);
        return resolver.cast(resolver.operator("+", index, Exprs.int8(1)), SqlType.INT4, CastContext.EXPLICIT);
    }

    private Expr shift(Window window, String name, List<Expr> arguments) {
        long distance = arguments.size() > 1 ? constant(name, arguments.get(1)) : 1;
        Edge row = new Edge.Rows(name.equals("lag") ? -distance : distance);
        Frame frame = new Frame(row, row);
        if (arguments.size() < 3) {
            return pick(window, arguments.getFirst(), 1, frame);
        }
        List<Expr> values = resolver.unify(name, List.of(arguments.getFirst(), arguments.getLast()));
        Expr found = pick(window, values.getFirst(), 1, frame);
        return Conditions.choose(
                new Expr.IsNull(pick(window, Exprs.TRUE, 1, frame)), values.getLast(), found, found.type());
    }

    private Expr pick(Window window, Expr value, long place, Frame frame) {
        boolean lacksCurrentRow = (frame.start() instanceof Edge.Rows(long start) && start > 0)
                || (frame.end() instanceof Edge.Rows(long end) && end < 0);
        if (lacksCurrentRow && frame.exclusion() == WindowCall.Exclusion.TIES) {
            // PostgreSQL 18 then gives NULL for a row that its own manual says is in the frame.
            throw SqlException.unsupported("picking a value with EXCLUDE TIES from a frame without the current row");
        }
        Expr picked = add(window, new WindowCall.Pick(Resolver.determinate(value), place, frame));
        return picked.type().hasModifier() ? new Expr.Cast(picked, picked.type().withoutModifier(), false) : picked;
    }

    private Expr ratio(Expr part, Expr whole) {
        return resolver.operator("/", resolver.cast(part, SqlType.FLOAT8, CastContext.IMPLICIT), whole);
    }

    private Expr minusOne(Expr value) {
        return resolver.operator("-", value, Exprs.int8(1));
    }

    private long constant(String function, Expr argument) {
        if (!Resolver.canCast(argument.type(), SqlType.INT4, CastContext.IMPLICIT)) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION,
                    "function " + function + " does not exist for a count of type " + argument.type());
        }
        if (resolver.cast(WrittenCalls.folded(argument), SqlType.INT4, CastContext.IMPLICIT)
                instanceof Expr.Literal(Datum.Word(long value), SqlType _)) {
            return value;
        }
        throw SqlException.unsupported("a count that is NULL or not constant in " + function + "()");
    }

    private static long positive(String function, long count) {
        if (count <= 0) {
            throw new SqlException(
                    function.equals("ntile")
                            ? SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION
                            : SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
                    "argument of " + function + " must be greater than zero");
        }
        return count;
    }

    private Expr add(Window window, WindowCall call) {
        return ExplicitCollations.keptBy(scope.level().windows.add(window, call, context.ids));
    }
}
