package io.freshet.expr.resolve;

import io.freshet.expr.Collated;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which casts exist and where each may be applied, as in {@code pg_cast}; and the common types that follow. */
final class CastRules {
    /** Each of these is cast implicitly to those after it, and by assignment to those before. */
    private static final List<TypeKind> NUMBERS =
            List.of(TypeKind.INT2, TypeKind.INT4, TypeKind.INT8, TypeKind.NUMERIC, TypeKind.FLOAT4, TypeKind.FLOAT8);

    private static final List<TypeKind> INSTANTS = List.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private CastRules() {}

    static boolean allows(SqlType from, SqlType to, CastContext context) {
        if (from.isArray() && to.isArray()) {
            return allows(from.elementType(), to.elementType(), context);
        }
        if (to.kind().namesObjects() && (from.kind().isInteger() || from.kind() == TypeKind.OID)) {
            return true;
        }
        if (from.kind().namesObjects() && to.kind() != from.kind() && to.kind().category() == 'N') {
            return to.kind() == TypeKind.OID
                    || (to.kind().namesObjects()
                            && from.kind().sqlName().regionMatches(0, to.kind().sqlName(), 0, "regproc".length()))
                    || (context != CastContext.IMPLICIT && (to.kind() == TypeKind.INT4 || to.kind() == TypeKind.INT8));
        }
        if (from.kind() == to.kind() && !from.kind().isComplete()) {
            return from.isSameType(to);
        }
        if (to.kind() == TypeKind.OPAQUE) {
            return from.kind() == TypeKind.UNKNOWN;
        }
        CastContext needed = contextOf(from.kind(), to.kind());
        return needed != null && needed.compareTo(context) <= 0;
    }

    static boolean isImplicit(SqlType from, SqlType to) {
        return allows(from, to, CastContext.IMPLICIT);
    }

    private static @Nullable CastContext contextOf(TypeKind from, TypeKind to) {
        if (from == to || from == TypeKind.UNKNOWN) {
            return CastContext.IMPLICIT;
        }
        for (List<TypeKind> ladder : List.of(NUMBERS, INSTANTS)) {
            if (ladder.contains(from) && ladder.contains(to)) {
                return ladder.indexOf(from) < ladder.indexOf(to) ? CastContext.IMPLICIT : CastContext.ASSIGNMENT;
            }
        }
        if (isOtherImplicit(from, to)) {
            return CastContext.IMPLICIT;
        }
        if (to.isString() || isOtherAssignment(from, to)) {
            return CastContext.ASSIGNMENT;
        }
        return from.isString() || isOtherExplicit(from, to) ? CastContext.EXPLICIT : null;
    }

    private static boolean isOtherImplicit(TypeKind from, TypeKind to) {
        return switch (from) {
            case INT2, INT4, INT8 -> to == TypeKind.OID;
            case TEXT, VARCHAR, BPCHAR -> to.isString() && to != TypeKind.CITEXT;
            case CITEXT -> to == TypeKind.TEXT || to == TypeKind.VARCHAR;
            case CIDR -> to == TypeKind.INET;
            case NAME, CHAR -> to == TypeKind.TEXT;
            case TIME -> to == TypeKind.INTERVAL;
            default -> false;
        };
    }

    private static boolean isOtherAssignment(TypeKind from, TypeKind to) {
        return switch (from) {
            case OID -> to == TypeKind.INT4 || to == TypeKind.INT8;
            case TEXT, VARCHAR, BPCHAR -> to == TypeKind.CHAR;
            case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> to == TypeKind.TIME;
            case JSON -> to == TypeKind.JSONB;
            case INT4, INT8, NUMERIC -> to == TypeKind.MONEY;
            case MONEY -> to == TypeKind.NUMERIC;
            case INET -> to == TypeKind.CIDR;
            case POINT -> to == TypeKind.BOX;
            case BOX -> to == TypeKind.POLYGON;
            case JSONB -> to == TypeKind.JSON;
            default -> false;
        };
    }

    private static boolean isOtherExplicit(TypeKind from, TypeKind to) {
        return (from.isInteger() && to == TypeKind.BYTEA)
                || (from == TypeKind.BYTEA && to.isInteger())
                || switch (from) {
                    case INT4 -> to == TypeKind.BOOLEAN || to == TypeKind.CHAR;
                    case BOOLEAN, CHAR -> to == TypeKind.INT4;
                    case BOX, POLYGON, CIRCLE -> to.isShape();
                    case JSONB -> to == TypeKind.BOOLEAN || NUMBERS.contains(to);
                    default -> false;
                };
    }

    /**
     * The first known type, displaced by each later one that it can be cast to but not from. The modifier survives only
     * if all share it. Null if the types are of different categories.
     */
    static @Nullable SqlType commonCandidate(List<SqlType> types) {
        SqlType best = SqlType.UNKNOWN;
        for (SqlType type : types) {
            if (best.kind() == TypeKind.UNKNOWN) {
                best = type;
            } else if (type.kind() != TypeKind.UNKNOWN) {
                if (type.kind().category() != best.kind().category()) {
                    return null;
                }
                if (!best.kind().isPreferred() && isImplicit(best, type) && !isImplicit(type, best)) {
                    best = type;
                }
            }
        }
        if (best.kind() == TypeKind.UNKNOWN) {
            return SqlType.TEXT;
        }
        SqlType plain = best.with(null);
        Collated collated = null;
        for (SqlType type : types) {
            collated = Collated.meet(collated, type.scalar().collated());
        }
        return (types.stream().allMatch(type -> type.with(null).equals(plain)) ? best : best.withoutModifier())
                .with(collated);
    }

    /** The common type, if every one of the types can be cast to it. */
    static @Nullable SqlType commonType(List<SqlType> types) {
        SqlType common = commonCandidate(types);
        return common != null && types.stream().allMatch(type -> isImplicit(type, common)) ? common : null;
    }
}
