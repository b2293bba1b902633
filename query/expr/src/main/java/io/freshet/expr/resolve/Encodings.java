package io.freshet.expr.resolve;

import io.freshet.expr.Collation;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.FollowedTypeFunctions;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Freshet holds text in UTF-8, whatever the encoding of the database that it came from. What would show the difference is
 * refused, for just the values in which there is one. A null encoding is UTF-8.
 */
final class Encodings {
    private static final String UNENCODED = "SQL_ASCII";
    private static final Set<String> OF_BYTES = Set.of("octet_length", "bit_length", "md5", "ascii");
    /** Where the server knows no encoding, each byte is a character. */
    private static final Pattern OF_CHARACTERS = Pattern.compile(
            "(char_|character_)?length|substr(ing)?|left|right|[lr]pad|reverse|translate|overlay|position|strpos|!?~\\*?|\\$?regexp_.*");

    private static final Pattern LIKE = Pattern.compile("!?~~\\*?");

    private Encodings() {}

    static Expr guard(@Nullable String encoding, Expr.Call call) {
        String name = call.name();
        if (encoding == null) {
            return call;
        }
        if (name.equals("chr")) {
            return asciiOnly(call, name, encoding);
        }
        boolean counts = OF_CHARACTERS.matcher(name).matches()
                || (LIKE.matcher(name).matches()
                        && mayHaveUnderscore(call.arguments().get(1)));
        if (!OF_BYTES.contains(name) && !(counts && encoding.equals(UNENCODED))) {
            return call;
        }
        return new Expr.Call(
                name,
                call.arguments().stream()
                        .map(each -> asciiOnly(each, name, encoding))
                        .toList(),
                call.type());
    }

    /** The operand to give a cast. */
    static Expr guardCast(@Nullable String encoding, Expr operand, SqlType target) {
        boolean cuts = UNENCODED.equals(encoding) && target.isCollatable() && target.hasModifier();
        return encoding != null && (cuts || target.kind() == TypeKind.BYTEA)
                ? asciiOnly(operand, "a cast to " + target, encoding)
                : operand;
    }

    /** {@code "C"} is the order of the database's own bytes. */
    static Collation collation(@Nullable String encoding, Collation named) {
        if (encoding == null
                || encoding.matches("LATIN1|SQL_ASCII")
                || !named.name().matches("C|POSIX")) {
            return named;
        }
        String elsewhere = encoding.matches("WIN1252|LATIN9") ? "[^\\u0000-\\u00FF]" : "[^\\u0000-\\u007F]";
        return new Collation("C in " + encoding, named.order().disputing(elsewhere), named.letters(), true);
    }

    private static boolean mayHaveUnderscore(Expr pattern) {
        return !(pattern instanceof Expr.Literal(Datum value, SqlType _))
                || (!value.isNull() && value.text().contains("_"));
    }

    private static Expr asciiOnly(Expr value, String use, String encoding) {
        if (!value.type().isCollatable() || value.type().isArray()) {
            return value;
        }
        Datum refusal =
                Datum.of(use + " of text that is not ASCII is not supported, because its database's encoding is "
                        + encoding + " and Freshet's is UTF-8; use convert_to(..., 'UTF8') for its bytes in that");
        return new Expr.Call(
                FollowedTypeFunctions.ASCII_ONLY,
                List.of(value, new Expr.Literal(refusal, SqlType.TEXT)),
                value.type());
    }
}
