package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.expr.CatalogTypes;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.ByteBuffer;

/**
 * {@code regclass} and its like. A value is BYTES: the OID, and the name that the catalog gave it, so that writing it needs no catalog.
 * An OID that names nothing is a WORD, and so is that of a built-in type.
 */
public record ObjectNameType(TypeKind kind) implements ValueType {
    private static final ValueType OIDS = new IntegerType(TypeKind.OID);

    public static Datum of(long oid, String name) {
        byte[] text = name.getBytes(UTF_8);
        return Datum.of(ByteBuffer.allocate(Integer.BYTES + text.length)
                .putInt((int) oid)
                .put(text)
                .array());
    }

    public static long oid(Datum value) {
        return value instanceof Datum.Bytes(byte[] bytes)
                ? Integer.toUnsignedLong(ByteBuffer.wrap(bytes).getInt())
                : value.word();
    }

    /** A name is looked up by the cast that the binder makes, so only a built-in type's comes here. */
    @Override
    public Datum parse(String text) {
        if (text.matches("\\d++|-")) {
            return OIDS.parse(text.replace('-', '0'));
        }
        if (kind != TypeKind.REGTYPE) {
            throw SqlException.unsupported("a name as a " + kind.sqlName() + " here");
        }
        return Datum.of(CatalogTypes.parse(Ascii.lower(Ascii.trim(text))).oid());
    }

    @Override
    public String format(Datum value) {
        if (value instanceof Datum.Bytes(byte[] bytes)) {
            return new String(bytes, Integer.BYTES, bytes.length - Integer.BYTES, UTF_8);
        }
        if (value.word() == 0) {
            return "-";
        }
        return CatalogTypes.withOid((int) value.word())
                .filter(_ -> kind == TypeKind.REGTYPE)
                .map(SqlType::toString)
                .orElseGet(() -> OIDS.format(value));
    }

    @Override
    public Datum receive(byte[] binary) {
        return OIDS.receive(binary);
    }

    @Override
    public byte[] send(Datum value) {
        return OIDS.send(Datum.of(oid(value)));
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        SortKeys.appendLong(oid(value), out);
    }
}
