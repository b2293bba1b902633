package io.freshet.sinks.postgres;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import java.util.Set;

/** Which of PostgreSQL's types can hold a view's values. */
final class ColumnTypes {
    private static final Set<String> STRINGS = Set.of("text", "character varying");
    private static final Set<String> EXACT_NUMBERS = Set.of("smallint", "integer", "bigint", "numeric");

    private ColumnTypes() {}

    /** The type of a column that the sink makes. */
    static String chosenFor(SqlType type) {
        return isKeptAsText(type) ? (type.isArray() ? "text[]" : "text") : type.toString();
    }

    /** Whether Freshet has only its text, or that means the same only in the database that it came from. */
    static boolean isKeptAsText(SqlType type) {
        SqlType scalar = type.scalar();
        return scalar.kind() == TypeKind.UNKNOWN
                || scalar.kind() == TypeKind.CITEXT
                || scalar.kind() == TypeKind.ACLITEM
                || scalar.toString().startsWith("reg")
                || scalar.detail() instanceof TypeDetail.Named
                || !scalar.currency().equals(TypeDetail.Currency.C);
    }

    /**
     * Whether a column stores each value of this type exactly, or refuses it. One that rounds would differ from the view in silence.
     *
     * @param declared the column's type, and then the same without its modifier
     */
    static boolean holds(String declared, String bare, SqlType type) {
        if (isKeptAsText(type)
                || STRINGS.contains(bare)
                || declared.equals(type.toString())
                || declared.equals(type.withoutModifier().toString())) {
            return true;
        }
        if (type.isArray()) {
            return bare.endsWith("[]") && holds(declared.replace("[]", ""), bare.replace("[]", ""), type.elementType());
        }
        return switch (type.kind()) {
            case INT2, INT4, INT8 -> EXACT_NUMBERS.contains(bare) && scaleOf(declared) >= 0;
            case NUMERIC ->
                EXACT_NUMBERS.contains(bare)
                        && scaleOf(declared) >= (type.hasModifier() ? type.numericScale() : Integer.MAX_VALUE);
            case TIME, TIMESTAMP, TIMESTAMPTZ ->
                declared.replace("(6)", "").equals(type.withoutModifier().toString());
            default -> false;
        };
    }

    /** The digits after the point beyond which it rounds. An integer type doesn't: it refuses a fraction's text. */
    private static int scaleOf(String declared) {
        int comma = declared.indexOf(',');
        return comma < 0 ? Integer.MAX_VALUE : Integer.parseInt(declared, comma + 1, declared.length() - 1, 10);
    }
}
