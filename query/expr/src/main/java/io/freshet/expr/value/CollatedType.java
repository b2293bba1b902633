package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.locale.TextOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A string that is not compared as its bytes are: one with a collation, or {@code citext}. */
final class CollatedType implements ValueType {
    private final StringType forms;
    private final TextOrder order;
    private final boolean deterministic;
    /** What {@code citext} is put in lower case by. */
    private final @Nullable Alphabet caseless;

    CollatedType(SqlType type) {
        this.forms = new StringType(type);
        this.order = TextOrder.of(type.collation());
        this.deterministic = type.collation().deterministic();
        this.caseless = type.kind() == TypeKind.CITEXT ? Alphabet.of(type.databaseCollation()) : null;
    }

    @Override
    public Datum parse(String text) {
        return forms.parse(text);
    }

    @Override
    public Datum parse(byte[] utf8, int offset, int length) {
        return forms.parse(utf8, offset, length);
    }

    @Override
    public Datum receive(byte[] binary) {
        return forms.receive(binary);
    }

    @Override
    public Datum fit(Datum value, boolean explicit) {
        return forms.fit(value, explicit);
    }

    @Override
    public String format(Datum value) {
        return forms.format(value);
    }

    @Override
    public byte[] formatUtf8(Datum value) {
        return forms.formatUtf8(value);
    }

    @Override
    public byte[] send(Datum value) {
        return forms.send(value);
    }

    @Override
    public int compare(Datum left, Datum right) {
        byte[] a = compared(left);
        byte[] b = compared(right);
        int bytewise = Arrays.compareUnsigned(a, b);
        int collated = bytewise == 0 ? 0 : order.compare(a, b);
        return collated == 0 && deterministic ? bytewise : collated;
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        appendSortKey(order, compared(value), deterministic, out);
    }

    /** A deterministic collation breaks its ties by the bytes. */
    static void appendSortKey(TextOrder order, byte[] text, boolean deterministic, ByteArrayList out) {
        byte[] key = order.key(text);
        SortKeys.appendBytes(key, 0, key.length, out);
        if (deterministic && !order.equals(TextOrder.BYTES)) {
            SortKeys.appendBytes(text, 0, text.length, out);
        }
    }

    @Override
    public Datum key(Datum value) {
        return Datum.of(deterministic ? compared(value) : order.key(compared(value)));
    }

    private byte[] compared(Datum value) {
        return caseless == null
                ? forms.key(value).bytes()
                : caseless.lower(value.text()).getBytes(UTF_8);
    }
}
