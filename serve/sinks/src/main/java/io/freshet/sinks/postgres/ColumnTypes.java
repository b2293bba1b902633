package io.freshet.sinks.postgres;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.sinks.postgres.TableLayout.Attribute;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Which of PostgreSQL's types can hold a view's values. */
final class ColumnTypes {
    private static final Set<String> STRINGS = Set.of("text", "character varying");
    private static final Set<String> EXACT_NUMBERS = Set.of("smallint", "integer", "bigint", "numeric");
    private static final List<String> INTEGERS = List.of("smallint", "integer", "bigint");
    /** Of the types that Freshet has only as text, those that {@code format_type} names otherwise than the catalog. */
    private static final Map<String, String> SQL_NAMES =
            Map.of("varbit", "bit varying", "timetz", "time with time zone");

    private ColumnTypes() {}

    /** The type of a column that the sink makes. It has no limit that a migration of the source could outgrow. */
    static String chosenFor(SqlType type) {
        TypeKind kind = type.scalar().kind();
        return nameOf(kind == TypeKind.NUMERIC || kind == TypeKind.VARCHAR ? type.withoutModifier() : type);
    }

    /** That which has just the same values. Without a length, "character" would mean a length of one. */
    static String nameOf(SqlType type) {
        String scalar = isKeptAsText(type)
                ? "text"
                : type.scalar().kind() == TypeKind.BPCHAR && !type.scalar().hasModifier() ? "bpchar" : null;
        return scalar == null ? type.toString() : scalar + (type.isArray() ? "[]" : "");
    }

    /** Whether a key stays the same when the view changes between these two of {@link #nameOf}'s types. */
    static boolean keepsKeys(String before, String after) {
        List<String> both = Stream.of(before, after)
                .map(name -> name.replaceFirst("\\(.*\\)", ""))
                .toList();
        return both.getFirst().equals(both.getLast()) || STRINGS.containsAll(both) || EXACT_NUMBERS.containsAll(both);
    }

    /**
     * A type for the column that keeps all that it has and takes every value of this type, unless it is one already.
     *
     * @param isKey whether it must also take two spellings of one value for the same
     */
    static Optional<String> widened(Attribute column, SqlType type, boolean isKey) {
        String unbounded = nameOf(type.withoutModifier());
        String declared = column.declared();
        boolean isWideEnough = declared.equals(unbounded)
                || (STRINGS.contains(declared) && (!isKey || STRINGS.contains(unbounded)))
                || (INTEGERS.contains(unbounded)
                        && (declared.equals("numeric") || INTEGERS.indexOf(declared) > INTEGERS.indexOf(unbounded)));
        return isWideEnough ? Optional.empty() : Optional.of(unbounded);
    }

    /** See {@link TargetTable.Column#exactType}. A cast to a length cuts what is longer, and so does storing it if the rest is spaces. */
    static String exactFor(Attribute column, SqlType type) {
        return isKeptAsText(type) || column.bare().startsWith("character varying") ? column.bare() : column.declared();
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

    /** Whether the sink tells keys of this type apart by their bytes. */
    static boolean isComparedAsText(SqlType type) {
        return type.hasUniqueEncoding()
                || isKeptAsText(type)
                || !type.collation().deterministic();
    }

    /** Whether a column may take two values of this type for equal that the sink doesn't. */
    static boolean mayEquate(Attribute column, SqlType type) {
        return !column.isDeterministic()
                || (!STRINGS.contains(column.bare())
                        && !column.isEnum()
                        && (isKeptAsText(type) || !type.collation().deterministic()));
    }

    /** Whether a column stores each value of this type exactly, or refuses it. One that rounds would differ from the view in silence. */
    static boolean holds(Attribute column, SqlType type) {
        // A type of the database's own is taken for the source's, under whatever name.
        return column.isEnum()
                || (isKeptAsText(type) && !column.isBuiltIn())
                || holds(column.declared(), column.bare(), type);
    }

    private static boolean holds(String declared, String bare, SqlType type) {
        if (STRINGS.contains(bare)
                || declared.equals(nameOf(type))
                || declared.equals(nameOf(type.withoutModifier()))
                || (isKeptAsText(type) && isCalled(bare, type))) {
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

    private static boolean isCalled(String bare, SqlType type) {
        return bare.equals(type.toString())
                || (type.detail() instanceof TypeDetail.Named named
                        && bare.replace("\"", "").equals(SQL_NAMES.getOrDefault(named.name(), named.name())));
    }

    /** The digits after the point beyond which it rounds. An integer type doesn't: it refuses a fraction's text. */
    private static int scaleOf(String declared) {
        int comma = declared.indexOf(',');
        return comma < 0 ? Integer.MAX_VALUE : Integer.parseInt(declared, comma + 1, declared.length() - 1, 10);
    }
}
