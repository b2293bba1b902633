package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** How SQL writes the names of things, and the functions that quote, split and spell them. */
public final class Identifiers {
    private static final Set<String> RESERVED = words("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
            current_catalog current_date current_role current_time current_timestamp current_user default deferrable
            desc distinct do else end except false fetch for foreign from grant group having in initially intersect
            into lateral leading limit localtime localtimestamp not null offset on only or order placing primary
            references returning select session_user some symmetric system_user table then to trailing true union
            unique user using variadic when where window with""");

    private static final Set<String> FUNCTIONS_ONLY = words("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join
            left like natural notnull outer overlaps right similar tablesample verbose""");

    /** These can name a column, but PostgreSQL quotes them all the same. */
    private static final Set<String> COLUMNS_ONLY = words("""
            between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout
            int integer interval json least national nchar none normalize nullif numeric out overlay position precision
            real row setof smallint substring time timestamp treat trim values varchar""");

    private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*");
    private static final Pattern PART =
            Pattern.compile("\\s*(?:\"((?:[^\"]++|\"\")++)\"|([a-zA-Z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*(\\.|\\z)");

    private Identifiers() {}

    static void define(Library library) {
        library.strict("quote_ident(text) text", a -> Datum.of(quote(a.text(0))));
        library.strict(
                "parse_ident(text) text[]",
                a -> ArrayValues.of(parse(a.text(0)).stream().map(Datum::of).toList()));
        library.takingNulls("format_type(oid, int4) text", Identifiers::formatType);
    }

    /** Whether a word can name a table or a column without quotes. */
    public static boolean canBeName(String word) {
        return !RESERVED.contains(word) && !FUNCTIONS_ONLY.contains(word);
    }

    public static boolean canBeFunction(String word) {
        return !RESERVED.contains(word);
    }

    /** PostgreSQL's letter for the class of a keyword: R if it is reserved, and T if it can name a function. */
    public static char classOf(String keyword) {
        return RESERVED.contains(keyword) ? 'R' : 'T';
    }

    /** The words that can't be names, in alphabetical order. */
    public static List<String> keywords() {
        return Stream.concat(RESERVED.stream(), FUNCTIONS_ONLY.stream())
                .sorted()
                .toList();
    }

    /** The name, in quotes if it needs them. */
    public static String quote(String name) {
        return PLAIN.matcher(name).matches() && canBeName(name) && !COLUMNS_ONLY.contains(name)
                ? name
                : '"' + name.replace("\"", "\"\"") + '"';
    }

    /** The text as a string of SQL. */
    public static String literal(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    /** The parts of a qualified name. Those without quotes are put in lower case. */
    public static List<String> parse(String qualified) {
        List<String> parts = new ArrayList<>();
        Matcher part = PART.matcher(qualified);
        while (part.lookingAt()) {
            parts.add(part.group(1) != null ? part.group(1).replace("\"\"", "\"") : Ascii.lower(part.group(2)));
            if (part.group(3).isEmpty()) {
                return parts;
            }
            part.region(part.end(), qualified.length());
        }
        throw new SqlException(
                SqlState.INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"" + qualified + "\"");
    }

    /** The set of the words in a text. */
    public static Set<String> words(String text) {
        return Set.of(text.split("\\s+", -1));
    }

    private static Datum formatType(Arguments a) {
        if (a.isNull(0)) {
            return Datum.NULL;
        }
        int modifier = a.isNull(1) ? SqlType.NO_MODIFIER : Math.max(SqlType.NO_MODIFIER, a.integer(1));
        return Datum.of(
                a.word(0) == 0
                        ? "-"
                        : SqlType.ofOid((int) a.word(0))
                                .map(type -> type.isArray()
                                        ? new SqlType(type.elementType().kind(), modifier, null).array()
                                        : new SqlType(type.kind(), modifier, null))
                                .map(SqlType::toString)
                                .orElse("???"));
    }
}
