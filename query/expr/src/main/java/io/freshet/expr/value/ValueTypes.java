package io.freshet.expr.value;

import io.freshet.core.Check;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.locale.TextOrder;

/** Picks the class that implements each type. */
final class ValueTypes {
    private ValueTypes() {}

    static ValueType of(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> new BooleanType();
            case INT2, INT4, INT8, OID -> new IntegerType(type.kind());
            case NUMERIC -> new NumericType(type);
            case FLOAT4, FLOAT8 -> new FloatType(type.kind() == TypeKind.FLOAT4);
            case UNKNOWN, TEXT, VARCHAR, BPCHAR, NAME ->
                type.collation().isBytewise() ? new StringType(type) : new CollatedType(type);
            case CITEXT -> new CollatedType(type);
            case CHAR -> new CharType();
            case DATE -> new DateType();
            case TIME -> new TimeType(type.secondsPrecision());
            case TIMESTAMP, TIMESTAMPTZ ->
                new TimestampType(
                        type.kind() == TypeKind.TIMESTAMPTZ,
                        type.secondsPrecision(),
                        SessionZones.of(type),
                        type.zone());
            case INTERVAL -> new IntervalType(type.intervalFields(), type.secondsPrecision());
            case UUID -> new UuidType();
            case BYTEA -> new ByteaType();
            case JSON -> new JsonType();
            case JSONB -> new JsonbType(TextOrder.of(type.databaseCollation()));
            case REGTYPE,
                    REGCLASS,
                    REGPROC,
                    REGPROCEDURE,
                    REGOPER,
                    REGOPERATOR,
                    REGNAMESPACE,
                    REGROLE,
                    REGCOLLATION,
                    REGCONFIG,
                    REGDICTIONARY -> new ObjectNameType(type.kind());
            case ACLITEM -> new GrantType();
            case XID -> new IntegerType(TypeKind.OID);
            case XID8 -> new Xid8Type();
            case MONEY -> new MoneyType(type.currency());
            case INET, CIDR -> new NetworkType(type.kind());
            case INT4RANGE, INT8RANGE, NUMRANGE, DATERANGE, TSRANGE, TSTZRANGE -> new RangeType(type);
            case POINT, BOX, POLYGON, CIRCLE -> new ShapeType(type.kind());
            case JSONPATH -> new JsonPathType();
            case ENUM -> new EnumType((TypeDetail.Enumeration) Check.notNull(type.detail(), "an enum's labels"));
            case OPAQUE -> new StringType(SqlType.TEXT);
            case ARRAY -> {
                ArrayType array =
                        new ArrayType(of(type.elementType()), type.elementType().oid());
                yield type.firstIndex() == 0 ? new VectorType(array, type.isVector()) : array;
            }
        };
    }
}
