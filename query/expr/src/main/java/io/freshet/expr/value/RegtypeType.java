package io.freshet.expr.value;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.List;

/** {@code regtype}: an OID that is written as its type's name. */
record RegtypeType() implements PlainWordType {
    private static final ValueType OIDS = new IntegerType(TypeKind.OID);

    @Override
    public Datum parse(String text) {
        SqlType type = SqlType.named(Ascii.lower(Ascii.trim(text)).replace("[]", ""), List.of());
        return Datum.of((text.contains("[]") ? type.array() : type).oid());
    }

    @Override
    public String format(Datum value) {
        return value.word() == TypeKind.REGTYPE.oid()
                ? TypeKind.REGTYPE.sqlName()
                : SqlType.ofOid((int) value.word()).map(SqlType::toString).orElseGet(() -> OIDS.format(value));
    }

    @Override
    public Datum receive(byte[] binary) {
        return OIDS.receive(binary);
    }

    @Override
    public byte[] send(Datum value) {
        return OIDS.send(value);
    }
}
