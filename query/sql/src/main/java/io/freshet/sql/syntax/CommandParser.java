package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.function.Identifiers;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.syntax.Token.Kind;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Statements about the session: transactions, settings and cursors, each from after its first keyword. */
final class CommandParser {
    private final Tokens in;

    CommandParser(Tokens in) {
        this.in = in;
    }

    Command begin() {
        in.acceptAny("work", "transaction");
        return new Command.Begin("BEGIN", modes());
    }

    Command start() {
        in.expect("transaction");
        return new Command.Begin("START TRANSACTION", modes());
    }

    Command commit() {
        in.acceptAny("work", "transaction");
        return new Command.Commit(chains());
    }

    Command rollback() {
        in.acceptAny("work", "transaction");
        return in.accept("to") ? new Command.RollbackTo(savepoint()) : new Command.Rollback(chains());
    }

    private boolean chains() {
        if (in.sees("prepared")) {
            throw SqlException.unsupported("a prepared transaction");
        }
        return !in.accept("and", "no", "chain") && in.accept("and", "chain");
    }

    /** A savepoint's name, after a keyword that may be left out, and may itself be the name. */
    String savepoint() {
        if (in.peek(1).isName()) {
            in.accept("savepoint");
        }
        return in.name();
    }

    /** The rest of PREPARE, whose statement {@code body} takes. */
    Command prepare(Runnable body) {
        if (in.sees("transaction") && in.peek(1).kind() == Kind.STRING) {
            throw SqlException.unsupported("a prepared transaction");
        }
        String name = in.name();
        List<TypeName> types = in.sees("(") ? in.parenthesizedList(new TypeParser(in)::type) : List.of();
        in.expect("as");
        String text = textOf(body);
        // They are the prepared statement's parameters, not this one's.
        in.takeParameterCount();
        return new Command.Prepare(name, types, text);
    }

    /** The rest of EXECUTE, each of whose arguments {@code expression} takes. */
    Command execute(Runnable expression) {
        String name = in.name();
        List<String> arguments = in.sees("(") ? in.parenthesizedList(() -> textOf(expression)) : List.of();
        if (in.takeParameterCount() > 0) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "the arguments of EXECUTE can't be parameters");
        }
        return new Command.Execute(name, arguments);
    }

    private String textOf(Runnable construct) {
        Token first = in.peek();
        construct.run();
        return in.textSince(first);
    }

    private Command.TransactionModes modes() {
        String isolation = null;
        Boolean readOnly = null;
        for (boolean more = in.sees(Kind.WORD); more; more = in.accept(",") || in.sees(Kind.WORD)) {
            if (in.accept("isolation", "level")) {
                isolation = isolation();
            } else if (in.accept("read", "only")) {
                readOnly = true;
            } else if (in.accept("read", "write")) {
                readOnly = false;
            } else if (!in.accept("not", "deferrable")) {
                in.expect("deferrable");
            }
        }
        return new Command.TransactionModes(isolation, readOnly);
    }

    private String isolation() {
        if (in.sees("read", "committed") || in.sees("read", "uncommitted") || in.sees("repeatable", "read")) {
            return in.label() + " " + in.label();
        }
        in.expect("serializable");
        return "serializable";
    }

    Command set() {
        in.refuse("transaction", "snapshot");
        in.refuse("constraints");
        if (in.accept("session", "characteristics", "as", "transaction")) {
            return new Command.SetTransaction(true, modes());
        }
        boolean local = in.accept("local");
        if (!local && !in.sees("session", "authorization")) {
            in.accept("session");
        }
        if (in.accept("transaction")) {
            return new Command.SetTransaction(false, modes());
        }
        if (in.accept("time", "zone")) {
            return new Command.SetSetting("timezone", zone(), local);
        }
        boolean special = in.sees("names") || in.sees("schema") || in.sees("role") || in.sees("session");
        String name = in.accept("names") ? "client_encoding" : in.accept("schema") ? "search_path" : setting();
        if (!in.acceptAny("to", "=") && !special) {
            throw in.syntaxError();
        }
        if (name.equals("search_path") && !in.sees("default")) {
            return new Command.SetSetting(
                    name, String.join(", ", in.commaList(() -> Identifiers.quote(valueItem()))), local);
        }
        return new Command.SetSetting(name, value(), local);
    }

    private @Nullable String zone() {
        if (in.accept("interval")) {
            String offset = in.expect(Kind.STRING);
            boolean hours = in.accept("hour") && !in.accept("to", "minute");
            return "interval '" + offset + (hours && !offset.contains(":") ? " hours'" : "'");
        }
        return in.accept("local") ? null : value();
    }

    private @Nullable String value() {
        return in.accept("default") ? null : String.join(", ", in.commaList(this::valueItem));
    }

    private String valueItem() {
        if (in.accept("-")) {
            return "-" + in.expect(Kind.NUMBER);
        }
        in.accept("+");
        return in.sees(Kind.STRING) || in.sees(Kind.NUMBER) ? in.next().text() : in.label();
    }

    @Nullable
    String settingOrAll() {
        return in.accept("all") ? null : setting();
    }

    private String setting() {
        if (in.accept("time", "zone")) {
            return "timezone";
        } else if (in.accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        } else if (in.accept("session", "authorization")) {
            return "session_authorization";
        }
        StringJoiner name = new StringJoiner(".");
        do {
            name.add(in.label());
        } while (in.accept("."));
        return name.toString().toLowerCase(Locale.ROOT);
    }

    Command fetch(boolean move) {
        for (String direction : List.of("prior", "first", "last", "absolute", "relative", "backward")) {
            if (in.sees(direction)
                    && in.peek(1).kind() != Kind.END
                    && !in.peek(1).is(";")) {
                throw SqlException.unsupported("FETCH " + direction.toUpperCase(Locale.ROOT));
            }
        }
        long count = 1;
        if (!in.accept("next")) {
            in.accept("forward");
            if (in.accept("all")) {
                count = Command.Fetch.ALL;
            } else if (in.sees(Kind.NUMBER) || in.sees(Kind.OPERATOR)) {
                count = in.integer();
            }
        }
        if (count <= 0) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward");
        }
        in.acceptAny("from", "in");
        return new Command.Fetch(in.name(), count, move);
    }

    Command discard() {
        return switch (in.peek().syntax()) {
            case "all", "plans", "sequences", "temp", "temporary" ->
                new Command.Discard(in.label().replace("temporary", "temp"));
            default -> throw in.syntaxError();
        };
    }

    /** The weakest mode only asks that the definitions stay as they are. The others would keep writers out. */
    Command lock() {
        in.accept("table");
        List<Name> relations = in.commaList(() -> {
            in.accept("only");
            return in.qualifiedName();
        });
        if (!in.accept("in", "access", "share", "mode")) {
            throw SqlException.unsupported("LOCK in any mode but ACCESS SHARE");
        }
        in.accept("nowait");
        return new Command.Lock(relations);
    }

    Command unlisten() {
        if (!in.accept("*")) {
            in.name();
        }
        return new Command.Unlisten();
    }

    Command deallocate() {
        in.accept("prepare");
        return new Command.Deallocate(nameOrAll());
    }

    @Nullable
    String nameOrAll() {
        return in.accept("all") ? null : in.name();
    }
}
