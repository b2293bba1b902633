package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** INSERT, UPDATE, DELETE and TRUNCATE, each from after its first keyword. */
final class WriteParser {
    private final Tokens in;
    private final QueryParser queries;
    private final ExpressionParser expressions;

    WriteParser(Tokens in, QueryParser queries) {
        this.in = in;
        this.queries = queries;
        this.expressions = queries.expressions();
    }

    Statement insert(Query.With with) {
        in.expect("into");
        Name name = in.qualifiedName();
        From.Relation table =
                new From.Relation(name, in.accept("as") ? new From.Alias(in.name(), List.of()) : null, From.Heirs.ALL);
        List<String> columns = in.seesParenthesizedQuery() ? List.of() : in.optionalNames();
        in.refuse("overriding");
        Query rows = columns.isEmpty() && in.accept("default", "values")
                ? Query.of(new Query.Values(List.of(List.of())))
                : queries.query();
        Statement.OnConflict onConflict = in.accept("on", "conflict") ? onConflict() : null;
        return new Statement.Insert(with, table, columns, rows, onConflict, returning());
    }

    private Statement.OnConflict onConflict() {
        List<String> columns = in.optionalNames();
        String constraint = columns.isEmpty() && in.accept("on", "constraint") ? in.name() : null;
        if (in.accept("do", "nothing")) {
            return new Statement.OnConflict(columns, constraint, List.of(), null);
        }
        in.expect("do", "update");
        return new Statement.OnConflict(columns, constraint, assignments(), expressions.after("where"));
    }

    Statement update(Query.With with) {
        From.Relation table = queries.from().target();
        return new Statement.Update(with, table, assignments(), queries.from().listAfter("from"), where(), returning());
    }

    Statement delete(Query.With with) {
        in.expect("from");
        From.Relation table = queries.from().target();
        return new Statement.Delete(with, table, queries.from().listAfter("using"), where(), returning());
    }

    Statement truncate() {
        in.accept("table");
        in.accept("only");
        List<Name> tables = in.commaList(in::qualifiedName);
        boolean restarts = in.accept("restart");
        if (restarts || in.accept("continue")) {
            in.expect("identity");
        }
        // No table has a foreign key.
        in.acceptAny("cascade", "restrict");
        return new Statement.Truncate(tables, restarts);
    }

    private List<Statement.Assignment> assignments() {
        in.expect("set");
        List<Statement.Assignment> assignments = new ArrayList<>();
        do {
            if (in.sees("(")) {
                assignRow(assignments);
            } else {
                String column = in.name();
                if (in.sees("[") || in.sees(".")) {
                    throw SqlException.unsupported("assigning to an element or field, or to a qualified column");
                }
                in.expect("=");
                assignments.add(new Statement.Assignment(column, expressions.expression()));
            }
        } while (in.accept(","));
        return assignments;
    }

    private void assignRow(List<Statement.Assignment> assignments) {
        List<String> columns = in.optionalNames();
        in.expect("=");
        if (!(expressions.expression() instanceof Expression.Row(List<Expression> values))) {
            throw SqlException.unsupported("assigning a list of columns from anything but a row of values");
        }
        if (values.size() != columns.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
        }
        for (int i = 0; i < columns.size(); i++) {
            assignments.add(new Statement.Assignment(columns.get(i), values.get(i)));
        }
    }

    private @Nullable Expression where() {
        in.refuse("where", "current", "of");
        return expressions.after("where");
    }

    private List<Query.Item> returning() {
        return in.accept("returning") ? queries.items() : List.of();
    }
}
