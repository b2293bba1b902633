package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.FunctionHeader;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Splits a text into statements, and gives each to the parser for its first keyword. */
public final class Parser {
    /** The most columns of a table, a result or a GROUP BY. */
    public static final int MAX_COLUMNS = 1600;

    private static final Set<String> UNSUPPORTED_STATEMENTS = Set.of(
            "analyse",
            "analyze",
            "call",
            "checkpoint",
            "cluster",
            "do",
            "import",
            "listen",
            "load",
            "merge",
            "notify",
            "reindex",
            "security",
            "vacuum");

    private final Tokens in;
    private final QueryParser queries;
    private final CommandParser commands;
    private final StreamParser streams;
    private final DefinitionParser definitions;
    private final WriteParser writes;
    private final AccessParser access;

    private Parser(String text) {
        this.in = new Tokens(text);
        this.queries = new QueryParser(in);
        this.access = new AccessParser(in);
        this.commands = new CommandParser(in);
        this.streams = new StreamParser(in, queries);
        this.definitions = new DefinitionParser(in, queries);
        this.writes = new WriteParser(in, queries);
    }

    public static List<Parsed> parse(String text) {
        return new Parser(text).statements();
    }

    /** A stored query, and how deeply it nests. */
    public record Stored(Query query, int depth, Spans spans) {}

    /** What a stored function says between its name and its body. */
    public record StoredHeader(FunctionHeader header, Spans spans) {}

    public static Stored parseStored(String text) {
        Parser parser = new Parser(text);
        Spans spans = parser.in.noteSpans();
        Statement statement = parser.statement();
        parser.in.accept(";");
        if (!(statement instanceof Statement.Select(Query query)) || !parser.in.sees(Kind.END)) {
            throw SqlException.unsupported("a function whose body is anything but one query");
        }
        return new Stored(query, parser.in.deepest(), spans);
    }

    public static StoredHeader parseHeader(String text) {
        Parser parser = new Parser(text);
        Spans spans = parser.in.noteSpans();
        return new StoredHeader(new FunctionParser(parser.in, parser.queries).header(), spans);
    }

    public static TypeName parseType(String text) {
        Tokens in = new Parser(text).in;
        TypeName type = new TypeParser(in).type();
        if (!in.sees(Kind.END)) {
            throw in.syntaxError();
        }
        return type;
    }

    public static int countTokens(String text) {
        int[] count = {0};
        Lexer.scan(text, _ -> count[0]++);
        return count[0];
    }

    public static boolean startsWithCommit(String text) {
        try {
            return Lexer.startsWith(text, "commit") || Lexer.startsWith(text, "end");
        } catch (SqlException _) {
            // A comment has no end, which is reported when the text is parsed.
            return false;
        }
    }

    public static SqlException tooManyColumns(String what) {
        return new SqlException(SqlState.TOO_MANY_COLUMNS, what + " can have at most " + MAX_COLUMNS + " columns");
    }

    private List<Parsed> statements() {
        List<Parsed> statements = new ArrayList<>();
        while (!in.sees(Kind.END)) {
            if (in.accept(";")) {
                continue;
            }
            Token first = in.peek();
            statements.add(new Parsed(statement(), in.textSince(first), in.takeParameterCount()));
            if (!in.sees(Kind.END)) {
                in.expect(";");
            }
        }
        return statements;
    }

    private Statement statement() {
        String keyword = in.peek().syntax();
        if (UNSUPPORTED_STATEMENTS.contains(keyword)) {
            in.refuse(keyword);
        }
        SourceParser sources = new SourceParser(in);
        ObjectParser objects = new ObjectParser(in, commands, new FunctionParser(in, queries));
        Statement general = objects.statement();
        if (general != null) {
            return general;
        }
        SinkParser sinks = new SinkParser(in);
        if (sinks.seesStatement()) {
            return sinks.statement();
        }
        if (sources.seesStatement()) {
            return sources.statement();
        }
        if (access.seesStatement()) {
            return access.statement();
        }

        Supplier<Statement> rest = switch (keyword) {
            case "begin" -> commands::begin;
            case "start" -> commands::start;
            case "commit", "end" -> commands::commit;
            case "rollback", "abort" -> commands::rollback;
            case "savepoint" -> () -> new Command.Savepoint(in.name());
            case "release" -> () -> new Command.Release(commands.savepoint());
            case "prepare" -> () -> commands.prepare(this::queryOrWrite);
            case "execute" -> () -> commands.execute(queries.expressions()::expression);
            case "set" -> commands::set;
            case "reset" -> () -> new Command.Reset(commands.settingOrAll());
            case "show" -> () -> new Command.Show(commands.settingOrAll());
            case "fetch", "move" -> () -> commands.fetch(keyword.equals("move"));
            case "close" -> () -> new Command.Close(commands.nameOrAll());
            case "discard" -> commands::discard;
            case "lock" -> commands::lock;
            case "unlisten" -> commands::unlisten;
            case "deallocate" -> commands::deallocate;
            case "copy" -> streams::copy;
            case "subscribe" -> streams::subscribe;
            case "declare" -> streams::declare;
            case "truncate" -> writes::truncate;
            case "create" -> definitions::create;
            case "explain" -> this::explain;
            case "alter" -> definitions::alter;
            case "drop" ->
                () -> {
                    throw definitions.unsupportedObject("DROP");
                };
            case "refresh" -> definitions::refresh;

            default -> null;
        };
        if (rest == null) {
            return queryOrWrite();
        }
        in.next();
        return rest.get();
    }

    private Statement explain() {
        boolean hasOptions = in.sees("(") && !in.seesParenthesizedQuery();
        boolean analyze = hasOptions
                ? in.parenthesizedList(this::explainOption).contains(true)
                : in.acceptAny("analyze", "analyse");
        in.accept("verbose");
        if (in.accept("materialized", "view")
                || in.accept("view")
                || (in.peek().isName()
                        && (in.peek(1).is(".")
                                || in.peek(1).is(";")
                                || in.peek(1).kind() == Kind.END))) {
            return new Statement.ExplainView(in.qualifiedName());
        }
        return switch (in.accept("create") ? definitions.create() : queryOrWrite()) {
            case Statement.Select select -> new Statement.ExplainQuery(select, analyze);
            case Statement.CreateView create when !analyze -> new Statement.ExplainCreate(create);
            default ->
                throw SqlException.unsupported(
                        "EXPLAIN of anything but a query, a view or, without ANALYZE, its creation");
        };
    }

    /** Whether the option turns ANALYZE on. The others choose among details that Freshet always gives, or lacks. */
    private boolean explainOption() {
        String option = in.label();
        String value = in.sees(",") || in.sees(")") ? "on" : in.next().text();
        if (option.equals("format") && !value.equalsIgnoreCase("text")) {
            throw SqlException.unsupported("EXPLAIN in a format other than text");
        }
        return Set.of("analyze", "analyse").contains(option)
                && !Set.of("off", "false", "0").contains(value);
    }

    private Statement queryOrWrite() {
        Query.With with = queries.with();
        if (in.accept("insert")) {
            return writes.insert(with);
        } else if (in.accept("update")) {
            return writes.update(with);
        } else if (in.accept("delete")) {
            return writes.delete(with);
        }
        return new Statement.Select(queries.queryAfter(with));
    }
}
