package io.freshet.expr;

import static io.freshet.core.SqlState.INVALID_PARAMETER_VALUE;
import static io.freshet.core.SqlState.SYNTAX_ERROR;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Types' names and modifiers, to and from SQL text. */
final class TypeNames {
    /** PostgreSQL counts a value's length word in the modifiers of strings and numerics. */
    static final int HEADER = 4;

    private static final int MAX_LENGTH = 10_485_760;
    private static final int MAX_PRECISION = 1000;
    private static final int FULL_SECONDS_PRECISION = 0xffff;
    private static final Map<String, TypeKind> KINDS = kindsByName();
    /** What PostgreSQL's grammar takes for types, beside those of its catalog. */
    private static final Set<String> UNSUPPORTED = Set.of(
            "time with time zone",
            "bit varying",
            "serial",
            "bigserial",
            "smallserial",
            "serial2",
            "serial4",
            "serial8");

    private TypeNames() {}

    private static Map<String, TypeKind> kindsByName() {
        Map<String, TypeKind> kinds = new HashMap<>();
        for (TypeKind kind : TypeKind.values()) {
            if (kind.isComplete()) {
                kinds.put(kind.catalogName(), kind);
                kinds.put(kind.sqlName(), kind);
            }
        }
        kinds.put("int", TypeKind.INT4);
        kinds.put("public.citext", TypeKind.CITEXT);
        kinds.put("decimal", TypeKind.NUMERIC);
        kinds.put("dec", TypeKind.NUMERIC);
        kinds.put("char", TypeKind.BPCHAR);
        kinds.put("char varying", TypeKind.VARCHAR);
        kinds.put("pg_catalog.char", TypeKind.CHAR);
        return kinds;
    }

    static boolean isKnown(String qualifiedName) {
        String name = qualifiedName.replace("pg_catalog.", "");
        return KINDS.containsKey(name)
                || name.equals("float")
                || Stream.of(IntervalFields.values()).anyMatch(fields -> name.equals(fields.typeName()));
    }

    static SqlType lookup(String qualifiedName, List<Integer> modifiers) {
        String name = KINDS.containsKey(qualifiedName) ? qualifiedName : qualifiedName.replace("pg_catalog.", "");
        if (name.equals("float")) {
            return floatType(modifiers);
        }
        for (IntervalFields fields : IntervalFields.values()) {
            if (name.equals(fields.typeName())) {
                return interval(fields, modifiers);
            }
        }
        TypeKind kind = KINDS.get(name);
        if (kind == null) {
            throw UNSUPPORTED.contains(name)
                            || PostgresCatalog.categoryOf(name.replaceFirst("^_", ""))
                                    .isPresent()
                            || PostgresCatalog.hasRelation("pg_catalog", name)
                    ? new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "type " + name + " is not supported")
                    : new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
        }
        if (modifiers.isEmpty()) {
            boolean oneCharacter = kind == TypeKind.BPCHAR && !name.equals("bpchar");
            return oneCharacter ? new SqlType(kind, 1 + HEADER, null) : SqlType.of(kind);
        }
        int modifier = switch (kind) {
            case NUMERIC -> numericModifier(modifiers);
            case VARCHAR, BPCHAR -> within(only(modifiers), 1, MAX_LENGTH, "length for type " + name) + HEADER;
            case TIME, TIMESTAMP, TIMESTAMPTZ -> secondsPrecision(modifiers);
            default -> throw new SqlException(SYNTAX_ERROR, "type modifier is not allowed for type " + name);
        };
        return new SqlType(kind, modifier, null);
    }

    private static SqlType floatType(List<Integer> modifiers) {
        int bits = modifiers.isEmpty() ? 53 : within(only(modifiers), 1, 53, "precision for type float");
        return bits <= 24 ? SqlType.FLOAT4 : SqlType.FLOAT8;
    }

    private static SqlType interval(IntervalFields fields, List<Integer> modifiers) {
        if (fields == IntervalFields.ALL && modifiers.isEmpty()) {
            return SqlType.INTERVAL;
        }
        int precision = modifiers.isEmpty() ? FULL_SECONDS_PRECISION : secondsPrecision(modifiers);
        return new SqlType(TypeKind.INTERVAL, fields.mask << 16 | precision, null);
    }

    private static int numericModifier(List<Integer> modifiers) {
        if (modifiers.size() > 2) {
            throw new SqlException(INVALID_PARAMETER_VALUE, "invalid NUMERIC type modifier");
        }
        int precision = within(modifiers.getFirst(), 1, MAX_PRECISION, "NUMERIC precision");
        int scale = modifiers.size() == 1 ? 0 : modifiers.get(1);
        return (precision << 16 | (within(scale, -MAX_PRECISION, MAX_PRECISION, "NUMERIC scale") & 0x7ff)) + HEADER;
    }

    private static int secondsPrecision(List<Integer> modifiers) {
        return within(Math.min(only(modifiers), 6), 0, 6, "precision of seconds");
    }

    private static int only(List<Integer> modifiers) {
        if (modifiers.size() != 1) {
            throw new SqlException(INVALID_PARAMETER_VALUE, "invalid type modifier");
        }
        return modifiers.getFirst();
    }

    private static int within(int value, int least, int most, String what) {
        if (value < least || value > most) {
            throw new SqlException(INVALID_PARAMETER_VALUE, what + " must be between " + least + " and " + most);
        }
        return value;
    }

    private static String written(TypeDetail.Named type) {
        return type instanceof TypeDetail.Opaque || type.name().matches("[a-z_][a-z0-9_]*")
                ? type.name()
                : '"' + type.name().replace("\"", "\"\"") + '"';
    }

    static String format(SqlType type) {
        String name = type.detail() instanceof TypeDetail.Named named
                ? written(named)
                : type.kind().sqlName();
        if (type.isArray()) {
            return type.isVector() ? type.elementType().kind().catalogName() + "vector" : type.elementType() + "[]";
        }
        if (!type.hasModifier()) {
            return name;
        }
        String precision = "(" + type.secondsPrecision() + ")";
        return switch (type.kind()) {
            case NUMERIC -> name + "(" + type.numericPrecision() + "," + type.numericScale() + ")";
            case VARCHAR, BPCHAR -> name + "(" + type.maxLength() + ")";
            case INTERVAL ->
                type.intervalFields().typeName()
                        + ((type.modifier() & 0xffff) == FULL_SECONDS_PRECISION ? "" : precision);
            default -> name.replaceFirst(" ", precision + " ");
        };
    }
}
