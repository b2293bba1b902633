package io.freshet.expr.value;

import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;

/** Picks the class that implements each type. */
final class ValueTypes {
    private ValueTypes() {}

    static ValueType of(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> new BooleanType();
            case INT2, INT4, INT8, OID -> new IntegerType(type.kind());
            case NUMERIC -> new NumericType(type);
            case FLOAT4, FLOAT8 -> new FloatType(type.kind() == TypeKind.FLOAT4);
            case UNKNOWN, TEXT, VARCHAR, BPCHAR, NAME -> new StringType(type);
            case CHAR -> new CharType();
            case DATE -> new DateType();
            case TIME -> new TimeType(type.secondsPrecision());
            case TIMESTAMP, TIMESTAMPTZ ->
                new TimestampType(type.kind() == TypeKind.TIMESTAMPTZ, type.secondsPrecision());
            case INTERVAL -> new IntervalType(type.intervalFields(), type.secondsPrecision());
            case UUID -> new UuidType();
            case BYTEA -> new ByteaType();
            case JSON -> new JsonType();
            case JSONB -> new JsonbType();
            case ARRAY ->
                new ArrayType(of(type.elementType()), type.elementType().oid());
        };
    }
}
