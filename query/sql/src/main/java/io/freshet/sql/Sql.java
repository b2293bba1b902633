package io.freshet.sql;

import io.freshet.catalog.Catalog;
import io.freshet.expr.SqlType;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Template;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.bind.ArgumentBinder;
import io.freshet.sql.bind.StatementBinder;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Prepared;
import io.freshet.sql.syntax.Parser;
import io.freshet.sql.syntax.Templates;
import java.util.List;
import java.util.Optional;

/** Parses and binds statements. Whatever is refused is a {@code SqlException} with PostgreSQL's SQLSTATE. */
public final class Sql {
    private static final int BYTES_PER_TOKEN = 250;
    private static final int BYTES_PER_CHARACTER = 6;

    private Sql() {}

    /** The statements of a text, without empty ones. A {@link Command} among them needs no binding. */
    public static List<Parsed> parse(String text) {
        return Parser.parse(text);
    }

    /** Whether a text's first word is COMMIT or END. It reads no further, and never fails. */
    public static boolean startsWithCommit(String text) {
        return Parser.startsWithCommit(text);
    }

    /** About the most memory that a text takes while it is parsed and bound. Finding that out takes none. */
    public static long memoryFor(String text) {
        return (long) BYTES_PER_TOKEN * Parser.countTokens(text) + (long) BYTES_PER_CHARACTER * text.length();
    }

    /**
     * Binds a statement that is not a {@link Command}. Bind DDL afresh for each execution, since binding draws its ids.
     *
     * @param declared the client's parameter types, {@link SqlType#UNKNOWN} where it left the choice to us
     */
    public static Prepared bind(Parsed parsed, Environment environment, List<SqlType> declared) {
        return StatementBinder.bind(parsed, environment, declared);
    }

    /** Binds a SELECT of the arguments of an EXECUTE, so that it gives each as its parameter's type. */
    public static Prepared bindArguments(Parsed select, Environment environment, List<SqlType> types) {
        return ArgumentBinder.bind(select, environment, types);
    }

    /** A type that is built in, or that a followed database defines. */
    public static SqlType type(TypeName name, Catalog catalog) {
        return StatementBinder.type(name, catalog);
    }

    /**
     * Turns the plain literals of a single SELECT, INSERT, UPDATE or DELETE into parameters, so that statements which
     * differ only in them can share one binding. It only lexes. If the template's text fails to parse or bind, use the
     * original text, whose error is the one to report.
     */
    public static Optional<Template> template(String text) {
        return Templates.of(text);
    }

    /** Whether Freshet has a function, an aggregate or an operator of this name, for some types at least. */
    public static boolean isBuiltIn(String name) {
        return StatementBinder.isBuiltIn(name);
    }
}
