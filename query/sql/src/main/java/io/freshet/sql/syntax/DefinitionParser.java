package io.freshet.sql.syntax;

import io.freshet.catalog.DeclaredTables;
import io.freshet.catalog.IndexDef;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** CREATE, ALTER and DROP, each from after its first keyword. */
final class DefinitionParser {
    private final Tokens in;
    private final QueryParser queries;

    DefinitionParser(Tokens in, QueryParser queries) {
        this.in = in;
        this.queries = queries;
    }

    Statement create() {
        if (in.accept("table")) {
            return table();
        } else if (in.accept("materialized", "view")) {
            return view(false);
        } else if (in.accept("or", "replace", "materialized", "view")) {
            return view(true);
        } else if (in.accept("index")) {
            return index();
        } else if (in.accept("schema")) {
            boolean ifNotExists = ifNotExists();
            String name = in.sees("authorization") ? null : in.name();
            return new Statement.CreateSchema(
                    name, ifNotExists, in.accept("authorization") ? in.role() : Access.CURRENT_USER);
        }
        boolean orReplace = in.accept("or", "replace");
        if (in.accept("view")) {
            return plainView(orReplace);
        } else if (in.accept("function")) {
            return new FunctionParser(in, queries).create(orReplace);
        }
        throw unsupportedObject(orReplace ? "CREATE OR REPLACE" : "CREATE");
    }

    Statement refresh() {
        in.expect("materialized", "view");
        in.accept("concurrently");
        Name view = in.qualifiedName();
        withData();
        return new Statement.Refresh(view);
    }

    Statement alter() {
        if (!in.accept("table")) {
            throw unsupportedObject("ALTER");
        }
        boolean ifExists = in.accept("if", "exists");
        in.accept("only");
        return new Statement.AlterTable(in.qualifiedName(), ifExists, in.commaList(this::alteration));
    }

    private Statement.Alteration alteration() {
        if (in.accept("alter")) {
            return columnAlteration();
        }
        if (in.sees("set") && in.peek(1).is("(")) {
            return new Statement.SetOptions(optionsAfter("set"));
        }
        if (in.accept("reset")) {
            return new Statement.ResetOptions(in.parenthesizedList(in::label));
        }
        boolean adds = in.accept("add");
        if (!adds && !in.accept("drop")) {
            throw unsupportedObject("ALTER TABLE ...");
        }
        if (adds && (in.sees("primary") || (in.sees("constraint") && in.peek(2).is("primary")))) {
            String constraint = startConstraint();
            in.expect("primary", "key");
            return new Statement.AddKey(new Statement.PrimaryKey(constraint, in.parenthesizedList(in::name)));
        }
        if (!in.accept("column") && !in.peek().isName()) {
            throw unsupportedObject(adds ? "ALTER TABLE ... ADD" : "ALTER TABLE ... DROP");
        }
        if (!adds) {
            boolean ifExists = in.accept("if", "exists");
            return new Statement.DropColumn(in.name(), ifExists, cascade());
        }
        boolean ifNotExists = ifNotExists();
        List<Statement.PrimaryKey> keys = new ArrayList<>();
        Statement.Column column = column(keys);
        if (!keys.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION, "multiple primary keys for a table are not allowed");
        }
        return new Statement.AddColumn(column, ifNotExists);
    }

    private Statement.Alteration columnAlteration() {
        if (!in.accept("column") && !in.peek().isName()) {
            throw unsupportedObject("ALTER TABLE ... ALTER");
        }
        String column = in.name();
        if (in.accept("set", "default")) {
            return new Statement.SetDefault(column, queries.expressions().expression());
        }
        if (in.accept("drop", "default")) {
            return new Statement.SetDefault(column, null);
        }
        throw unsupportedObject("ALTER TABLE ... ALTER COLUMN ...");
    }

    private boolean cascade() {
        return !in.accept("restrict") && in.accept("cascade");
    }

    SqlException unsupportedObject(String verb) {
        String object = in.label();
        if (object.equals("materialized") || object.equals("unique") || object.startsWith("temp")) {
            object += " " + in.label();
        }
        return SqlException.unsupported(verb + " " + object.toUpperCase(Locale.ROOT));
    }

    private boolean ifNotExists() {
        return in.accept("if", "not", "exists");
    }

    private Statement index() {
        // Every index is built while reads and changes go on.
        in.accept("concurrently");
        boolean ifNotExists = ifNotExists();
        String name = ifNotExists || !in.sees("on") ? in.name() : null;
        in.expect("on");
        Name view = in.qualifiedName();
        if (in.accept("using") && !in.acceptAny("btree", "hash")) {
            throw unsupportedObject("an index USING");
        }
        List<IndexDef.Key> keys = in.parenthesizedList(this::indexKey);
        List<String> included = in.accept("include") ? in.parenthesizedList(in::name) : List.of();
        if (in.sees("where")) {
            throw SqlException.unsupported("a partial index");
        }
        return new Statement.CreateIndex(name, ifNotExists, view, keys, included);
    }

    private IndexDef.Key indexKey() {
        if (in.sees("(") || in.peek(1).is("(")) {
            throw SqlException.unsupported("an index on an expression");
        }
        String column = in.name();
        boolean descending = !in.accept("asc") && in.accept("desc");
        return new IndexDef.Key(
                column, descending, in.accept("nulls", "first") || (!in.accept("nulls", "last") && descending));
    }

    private Statement view(boolean orReplace) {
        boolean ifNotExists = !orReplace && ifNotExists();
        Name name = in.qualifiedName();
        List<String> columns = in.optionalNames();
        boolean isCausal = isCausal(options());
        in.expect("as");
        Token first = in.peek();
        in.startStoredText();
        Query query = queries.query();
        String text = in.textSince(first);
        withData();
        return new Statement.CreateView(name, orReplace, ifNotExists, columns, isCausal, query, text);
    }

    private static boolean isCausal(Map<String, String> options) {
        options.forEach((option, value) -> {
            if (!option.equals("consistency")) {
                throw SqlException.unsupported("the view option " + option);
            }
            if (!value.equalsIgnoreCase(DeclaredTables.CAUSAL)) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "the only consistency that can be chosen is '" + DeclaredTables.CAUSAL + "'");
            }
        });
        return !options.isEmpty();
    }

    private Map<String, String> options() {
        return optionsAfter("with");
    }

    /** Those after this word, if it comes next. A value is a name or a constant. */
    private Map<String, String> optionsAfter(String word) {
        Map<String, String> options = new TreeMap<>();
        if (in.accept(word)) {
            in.expect("(");
            do {
                String option = in.label();
                in.accept("=");
                if (options.put(
                                option,
                                in.sees(",") || in.sees(")") ? "on" : in.next().text())
                        != null) {
                    throw new SqlException(SqlState.SYNTAX_ERROR, "the option \"" + option + "\" must be given once");
                }
            } while (in.accept(","));
            in.expect(")");
        }
        return options;
    }

    private void withData() {
        in.refuse("with", "no", "data");
        in.accept("with", "data");
    }

    private Statement plainView(boolean orReplace) {
        Name name = in.qualifiedName();
        List<String> columns = in.optionalNames();
        boolean asInvoker =
                in.accept("with") && in.parenthesizedList(this::viewOption).contains(true);
        in.expect("as");
        Token first = in.peek();
        queries.query();
        if (in.sees("with")) {
            throw SqlException.unsupported("WITH CHECK OPTION");
        }
        return new Statement.CreatePlainView(name, orReplace, columns, asInvoker, in.textSince(first));
    }

    /** Whether it turns {@code security_invoker} on. Every view is a security barrier. */
    private boolean viewOption() {
        String option = in.label();
        String value = in.accept("=") ? in.next().text().toLowerCase(Locale.ROOT) : "on";
        if (!option.matches("security_(invoker|barrier)")) {
            throw SqlException.unsupported("the view option " + option);
        }
        if (!value.matches("on|true|yes|1|off|false|no|0")) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid value for boolean option \"" + option + "\": " + value);
        }
        return option.equals("security_invoker") && value.matches("on|true|yes|1");
    }

    private Statement table() {
        boolean ifNotExists = ifNotExists();
        Name name = in.qualifiedName();
        if (in.sees("as") || in.sees("with") || in.sees("on")) {
            return rollup(name, ifNotExists);
        }
        List<Statement.Column> columns = new ArrayList<>();
        List<Statement.PrimaryKey> keys = new ArrayList<>();
        in.expect("(");
        for (boolean more = !in.sees(")"); more; more = in.accept(",")) {
            in.refuse("like");
            if (in.peek().isName()) {
                columns.add(column(keys));
            } else {
                String constraint = startConstraint();
                in.expect("primary", "key");
                keys.add(new Statement.PrimaryKey(constraint, in.parenthesizedList(in::name)));
            }
        }
        in.expect(")");
        in.refuse("partition", "by");
        in.refuse("inherits");
        return new Statement.CreateTable(name, ifNotExists, columns, keys, options());
    }

    private Statement rollup(Name name, boolean ifNotExists) {
        Map<String, String> options = options();
        if (!in.accept("on", "expiry")) {
            throw SqlException.unsupported("CREATE TABLE AS");
        }
        in.expect("as");
        Token first = in.peek();
        in.startStoredText();
        Query query = queries.query();
        return new Statement.CreateRollup(name, ifNotExists, options, query, in.textSince(first));
    }

    private Statement.Column column(List<Statement.PrimaryKey> keys) {
        String name = in.name();
        TypeParser types = new TypeParser(in);
        TypeName type = types.type();
        boolean notNull = false;
        boolean nullable = false;
        Expression defaultValue = null;
        String collation = null;
        while (!in.sees(",") && !in.sees(")") && !in.sees(";") && !in.sees(Token.Kind.END)) {
            String constraint = startConstraint();
            if (in.accept("not", "null")) {
                notNull = true;
            } else if (in.accept("null")) {
                nullable = true;
            } else if (defaultValue == null && in.accept("default")) {
                defaultValue = queries.expressions().tighterThan(Precedence.NOT);
            } else if (in.sees("collate")) {
                collation = types.collation();
            } else {
                in.expect("primary", "key");
                keys.add(new Statement.PrimaryKey(constraint, List.of(name)));
            }
        }
        if (notNull && nullable) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations for column \"" + name + "\"");
        }
        return new Statement.Column(name, type, notNull, defaultValue, collation);
    }

    /** Reads a constraint's name if it has one, and refuses the kinds that nothing would enforce. */
    private @Nullable String startConstraint() {
        String name = in.accept("constraint") ? in.name() : null;
        in.refuse("unique");
        in.refuse("check");
        in.refuse("references");
        in.refuse("foreign", "key");
        in.refuse("generated");
        in.refuse("deferrable");
        return name;
    }
}
