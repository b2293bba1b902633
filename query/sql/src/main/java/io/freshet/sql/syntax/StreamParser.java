package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.sql.ast.CopyOption;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** The statements that stream rows: COPY, SUBSCRIBE and DECLARE, each from after its first keyword. */
final class StreamParser {
    private final Tokens in;
    private final QueryParser queries;

    StreamParser(Tokens in, QueryParser queries) {
        this.in = in;
        this.queries = queries;
    }

    Statement copy() {
        if (in.sees("(")) {
            Statement.Source rows = in.parenthesized(this::rows);
            in.expect("to");
            return new Statement.CopyOut(rows, options());
        }
        Name table = in.qualifiedName();
        List<String> columns = in.optionalNames();
        if (in.accept("from")) {
            return new Statement.CopyIn(table, columns, options());
        }
        in.expect("to");
        return new Statement.CopyOut(
                new Statement.Select(QueryParser.selectFrom(table, columns, From.Heirs.PARTITIONS)), options());
    }

    Statement.Source subscribe() {
        in.accept("to");
        if (in.sees("(")) {
            return new Statement.SubscribeQuery(
                    in.parenthesized(queries::query), queries.expressions().after("after"));
        }
        Name view = in.qualifiedName();
        return new Statement.Subscribe(
                view,
                queries.expressions().after("where"),
                queries.expressions().after("after"));
    }

    Statement declare() {
        String name = in.name();
        boolean binary = false;
        while (!in.accept("cursor")) {
            in.refuse("scroll");
            if (in.accept("binary")) {
                binary = true;
            } else if (!in.acceptAny("insensitive", "asensitive")) {
                in.expect("no", "scroll");
            }
        }
        boolean withHold = !in.accept("without", "hold") && in.accept("with", "hold");
        in.expect("for");
        return new Statement.DeclareCursor(name, binary, withHold, rows());
    }

    private Statement.Source rows() {
        return in.accept("subscribe") ? subscribe() : new Statement.Select(queries.query());
    }

    private List<CopyOption> options() {
        if (in.sees(Kind.STRING) || in.sees("program")) {
            throw SqlException.unsupported("COPY with a file or program on the server (use psql's \\copy)");
        }
        if (!in.acceptAny("stdin", "stdout")) {
            throw in.syntaxError();
        }
        in.accept("with");
        List<CopyOption> options = in.sees("(") ? in.parenthesizedList(this::option) : new ArrayList<>();
        while (in.sees(Kind.WORD) && !in.sees("where")) {
            options.add(olderOption());
        }
        if (in.sees("where")) {
            throw SqlException.unsupported("COPY with WHERE");
        }
        return options;
    }

    private CopyOption option() {
        String name = in.label();
        if (in.sees("(")) {
            return new CopyOption(name, in.optionalNames());
        }
        return new CopyOption(
                name,
                in.sees(",") || in.sees(")") ? List.of() : List.of(in.next().text()));
    }

    private CopyOption olderOption() {
        return switch (in.peek().syntax()) {
            case "binary", "csv" -> new CopyOption("format", List.of(in.label()));
            case "header", "freeze" -> new CopyOption(in.label(), List.of());
            case "delimiter", "null", "quote", "escape", "encoding" -> {
                String name = in.label();
                in.accept("as");
                yield new CopyOption(name, List.of(in.expect(Kind.STRING)));
            }
            default -> {
                in.expect("force");
                String name = in.accept("not", "null") ? "force_not_null" : "force_" + in.label();
                yield new CopyOption(name, in.accept("*") ? List.of("*") : in.commaList(in::name));
            }
        };
    }
}
