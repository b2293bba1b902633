package io.freshet.expr.function;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.core.row.Vector;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Integers;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Network;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.ObjectNameType;
import io.freshet.expr.value.SessionZones;
import io.freshet.expr.value.Times;
import io.freshet.expr.value.Utf8;
import io.freshet.expr.value.ValueType;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What each cast does to a value. Which casts are allowed, and where, is for resolution to say. */
public final class Conversions {
    private static final Body IDENTITY = Body.of(a -> a.get(0));

    private Conversions() {}

    /** Whether the cast leaves every value's encoding as it is. */
    public static boolean isRelabeling(SqlType from, SqlType to) {
        if (to.hasModifier()) {
            return from.isSameType(to) && from.modifier() == to.modifier();
        }
        if (from.isArray() && to.isArray()) {
            return isRelabeling(from.elementType(), to.elementType());
        }
        TypeKind source = from.kind();
        return source == to.kind()
                || switch (to.kind()) {
                    case INT4, INT8 ->
                        source.isInteger() && source.length() < to.kind().length();
                    case FLOAT8 -> source == TypeKind.FLOAT4;

                    case TEXT, VARCHAR, BPCHAR ->
                        source == TypeKind.TEXT
                                || source == TypeKind.VARCHAR
                                || source == TypeKind.NAME
                                || source == TypeKind.CITEXT;
                    case INET -> source == TypeKind.CIDR;
                    case TIMESTAMP -> source == TypeKind.TIMESTAMPTZ && from.zone() == null;
                    case TIMESTAMPTZ -> source == TypeKind.TIMESTAMP && to.zone() == null;
                    default -> false;
                };
    }

    /** Whether the cast can make NULL of a value, as it does of JSON's null, and of an infinite timestamp's time of day. */
    public static boolean mayGiveNull(SqlType from, SqlType to) {
        return from.kind() == TypeKind.JSONB
                || (to.kind() == TypeKind.TIME
                        && (from.kind() == TypeKind.TIMESTAMP || from.kind() == TypeKind.TIMESTAMPTZ));
    }

    /** The body of a cast, which changes the kind and then applies the modifier. */
    public static Body body(SqlType from, SqlType to, boolean explicit) {
        if (from.isArray() && to.isArray()) {
            return ofElements(from.elementType(), body(from.elementType(), to.elementType(), explicit));
        }
        Body change = isRelabeling(from, to.withoutModifier()) ? IDENTITY : change(from, to);
        if (!to.hasModifier()) {
            return change;
        }
        ValueType target = ValueType.of(to);
        Body.RowFunction row = a -> {
            Datum changed = change.row().apply(a);
            return changed.isNull() ? changed : target.fit(changed, explicit);
        };
        if (from.kind() == TypeKind.NUMERIC && to.kind() == TypeKind.NUMERIC) {
            return new Body(row, true, (x, _) -> Numerics.fitWord(x, to.numericPrecision(), to.numericScale()));
        }
        return Body.of(row);
    }

    private static Body ofElements(SqlType from, Body conversion) {
        CallSite site = new CallSite(List.of(from), from);
        return Body.of(a -> {
            Vector one = new Vector(1);
            Arguments element = new Arguments(site, new Vector[] {one}, new int[1], a.effort());
            return ArrayValues.map(a.get(0), value -> {
                value.setIn(one, 0);
                return conversion.row().apply(element);
            });
        });
    }

    private static Body change(SqlType from, SqlType to) {
        if (from.kind().category() == 'D'
                && to.kind().category() == 'D'
                && (from.zone() != null || to.zone() != null)) {
            return acrossZone(from, to);
        }
        if ((from.kind() == TypeKind.MONEY || to.kind() == TypeKind.MONEY)
                && from.kind().category() == to.kind().category()) {
            return MoneyFunctions.cast(from, to);
        }
        return from.kind() == TypeKind.INET && to.kind() == TypeKind.CIDR
                ? Body.of(a -> Network.of(a.get(0)).network().toDatum())
                : changeKind(from.kind(), to);
    }

    /** A cast between an instant and what a zone's clocks and calendars show. */
    private static Body acrossZone(SqlType from, SqlType to) {
        ZoneId zone = SessionZones.of(from.zone() != null ? from : to);
        return switch (to.kind()) {
            case TIMESTAMPTZ ->
                Body.ofWord(local -> TimeFunctions.toInstant(
                        from.kind() == TypeKind.DATE ? Times.timestamp(local, 0) : local, zone));
            case DATE -> Body.ofWord(instant -> Times.dayOf(TimeFunctions.toLocal(instant, zone)));
            case TIME ->
                Body.of(a -> Times.isFinite(a.word(0))
                        ? Datum.of(Times.timeOf(TimeFunctions.toLocal(a.word(0), zone)))
                        : Datum.NULL);
            default -> Body.ofWord(instant -> TimeFunctions.toLocal(instant, zone));
        };
    }

    private static Body changeKind(TypeKind from, SqlType type) {
        TypeKind to = type.kind();
        if (from.namesObjects() && to.category() == 'N') {
            // As in PostgreSQL, an integer takes an OID's bits.
            return Body.of(a ->
                    Datum.of(to == TypeKind.INT4 ? (int) ObjectNameType.oid(a.get(0)) : ObjectNameType.oid(a.get(0))));
        }
        if (from.category() == 'N' && to.category() == 'N') {
            return from == TypeKind.OID && to.namesObjects()
                    ? IDENTITY
                    : NumberConversions.between(from, to.namesObjects() ? TypeKind.OID : to);
        }
        if (to.isString() && to != TypeKind.NAME) {
            return Body.of(a -> toText(a, 0));
        }
        if (from.isShape() && to.isShape()) {
            return ShapeFunctions.cast(from, to);
        }
        if (from == TypeKind.JSONB && (to.category() == 'N' || to == TypeKind.BOOLEAN)) {
            return Body.of(a -> fromJsonScalar(a.json(0), to));
        }
        if (from.isInteger() && to == TypeKind.BYTEA) {
            return Body.of(a -> Datum.of(a.valueType(0).send(a.get(0))));
        }
        if (from == TypeKind.BYTEA && to.isInteger()) {
            return Body.of(a -> BinaryFunctions.toInteger(a.bytes(0), to));
        }
        Body direct = direct(from, to);
        if (direct != null) {
            return direct;
        }
        ValueType target = ValueType.of(type.withoutModifier());
        boolean trims = from == TypeKind.BPCHAR && to == TypeKind.NAME;
        return Body.of(a -> target.parse(trims ? toText(a, 0).text() : a.formatted(0)));
    }

    /** The casts among dates, times and one-byte values that don't go through text. */
    private static @Nullable Body direct(TypeKind from, TypeKind to) {
        if (to == TypeKind.NAME) {
            return null;
        }
        return switch (from) {
            case DATE -> Body.ofWord(date -> Times.timestamp(date, 0));
            case TIMESTAMP, TIMESTAMPTZ ->
                to == TypeKind.DATE
                        ? Body.ofWord(Times::dayOf)
                        : Body.of(a -> Times.isFinite(a.word(0)) ? Datum.of(Times.timeOf(a.word(0))) : Datum.NULL);
            case TIME -> Body.of(a -> Interval.of(0, 0, a.word(0)).toDatum());
            case INTERVAL -> Body.of(a -> Datum.of(TimeOperators.timeOf(a.interval(0))));
            case BOOLEAN -> IDENTITY;
            case CHAR -> Body.ofWord(code -> (byte) code);
            case INT4 -> Body.ofWord(to == TypeKind.BOOLEAN ? x -> x == 0 ? 0 : 1 : Conversions::toChar);
            default -> null;
        };
    }

    private static long toChar(long code) {
        if (code != (byte) code) {
            throw Integers.outOfRange(TypeKind.CHAR);
        }
        return code & 0xFF;
    }

    /** An argument cast to text. That is its text form, except that booleans are spelled out and padding is dropped. */
    static Datum toText(Arguments a, int index) {
        return switch (a.type(index).kind()) {
            case BOOLEAN -> Datum.of(Boolean.toString(a.bool(index)));
            case BPCHAR -> Datum.of(Utf8.unpadded(a.bytes(index)));
            case INET -> Datum.of(Network.of(a.get(index)).toString());
            default -> Datum.of(a.valueType(index).formatUtf8(a.get(index)));
        };
    }

    private static Datum fromJsonScalar(JsonNode value, TypeKind to) {
        if (value.isNull()) {
            return Datum.NULL;
        }
        if (to == TypeKind.BOOLEAN ? !value.isBoolean() : !value.isNumber()) {
            throw Errors.invalidParameter(
                    "cannot cast jsonb " + Ascii.lower(value.getNodeType().name()) + " to type " + to.sqlName());
        }
        return value.isBoolean()
                ? Datum.of(value.booleanValue())
                : NumberConversions.fromNumeric(Numerics.of(value.decimalValue()), to);
    }
}
