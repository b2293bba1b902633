package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.WindowCall;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.OrderItem;
import io.freshet.sql.ast.WindowSpec;
import io.freshet.sql.ast.WindowSpec.Bound;
import io.freshet.sql.ast.WindowSpec.Edge;
import io.freshet.sql.ast.WindowSpec.Frame;
import io.freshet.sql.ast.WindowSpec.Unit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Window definitions, after OVER and in a WINDOW clause. */
final class WindowParser {
    private final Tokens in;
    private final ExpressionParser expressions;
    private final QueryParser queries;

    WindowParser(Tokens in, ExpressionParser expressions, QueryParser queries) {
        this.in = in;
        this.expressions = expressions;
        this.queries = queries;
    }

    WindowSpec over() {
        return in.sees("(") ? definition() : new WindowSpec(in.name(), List.of(), List.of(), null);
    }

    Map<String, WindowSpec> windowClause() {
        Map<String, WindowSpec> windows = new LinkedHashMap<>();
        for (boolean more = in.accept("window"); more; more = in.accept(",")) {
            String name = in.name();
            in.expect("as");
            if (windows.put(name, definition().extending(windows)) != null) {
                throw new SqlException(SqlState.WINDOWING_ERROR, "window \"" + name + "\" is already defined");
            }
        }
        return windows;
    }

    private WindowSpec definition() {
        in.expect("(");
        String base = in.peek().isName() && !in.sees("partition") && !seesFrame() ? in.name() : null;
        List<Expression> partition = in.accept("partition", "by") ? expressions.list() : List.of();
        List<OrderItem> order = queries.orderBy();
        Frame frame = seesFrame() ? frame() : null;
        in.expect(")");
        return new WindowSpec(base, partition, order, frame);
    }

    private boolean seesFrame() {
        return in.sees("rows") || in.sees("range") || in.sees("groups");
    }

    private Frame frame() {
        Unit unit = Unit.valueOf(in.label().toUpperCase(Locale.ROOT));
        boolean between = in.accept("between");
        Bound start = bound();
        Bound end = new Bound(Edge.CURRENT_ROW, null);
        if (between) {
            in.expect("and");
            end = bound();
        }
        WindowCall.Exclusion exclusion = exclusion();
        if (start.edge() == Edge.UNBOUNDED_FOLLOWING
                || end.edge() == Edge.UNBOUNDED_PRECEDING
                || start.edge().compareTo(end.edge()) > 0) {
            throw new SqlException(SqlState.WINDOWING_ERROR, "frame cannot end before it starts");
        }
        return new Frame(unit, start, end, exclusion);
    }

    private WindowCall.Exclusion exclusion() {
        if (in.accept("exclude", "current", "row")) {
            return WindowCall.Exclusion.CURRENT_ROW;
        } else if (in.accept("exclude", "group")) {
            return WindowCall.Exclusion.GROUP;
        } else if (in.accept("exclude", "ties")) {
            return WindowCall.Exclusion.TIES;
        }
        in.accept("exclude", "no", "others");
        return WindowCall.Exclusion.NO_OTHERS;
    }

    private Bound bound() {
        if (in.accept("unbounded", "preceding")) {
            return new Bound(Edge.UNBOUNDED_PRECEDING, null);
        } else if (in.accept("unbounded", "following")) {
            return new Bound(Edge.UNBOUNDED_FOLLOWING, null);
        } else if (in.accept("current", "row")) {
            return new Bound(Edge.CURRENT_ROW, null);
        }
        Expression offset = expressions.expression();
        if (in.accept("preceding")) {
            return new Bound(Edge.PRECEDING, offset);
        }
        in.expect("following");
        return new Bound(Edge.FOLLOWING, offset);
    }
}
