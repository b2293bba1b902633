package io.freshet.expr.value;

import io.freshet.expr.Datum;
import io.freshet.expr.NoSuchLabel;
import io.freshet.expr.TypeDetail;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** An enum. A value is its label, so adding a label changes no row. */
final class EnumType implements ValueType {
    private final String name;
    private final Map<Datum, Integer> places = new HashMap<>();

    EnumType(TypeDetail.Enumeration type) {
        this.name = type.name();
        type.labels().forEach(label -> places.put(Datum.of(label), places.size()));
    }

    @Override
    public Datum parse(String text) {
        Datum value = Datum.of(text);
        if (!places.containsKey(value)) {
            throw new NoSuchLabel(name, text);
        }
        return value;
    }

    @Override
    public Datum receive(byte[] binary) {
        return parse(binary, 0, binary.length);
    }

    @Override
    public String format(Datum value) {
        return value.text();
    }

    @Override
    public byte[] send(Datum value) {
        return value.bytes();
    }

    @Override
    public int compare(Datum left, Datum right) {
        int order = Integer.compare(place(left), place(right));
        return order != 0 ? order : Arrays.compareUnsigned(left.bytes(), right.bytes());
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        int place = place(value);
        SortKeys.appendLong(place, out);
        if (place == places.size()) {
            SortKeys.appendBytes(value.bytes(), 0, value.bytes().length, out);
        }
    }

    /** Operators need some order even for a label that is newer than their plan, which is about to be replaced. */
    private int place(Datum value) {
        return places.getOrDefault(value, places.size());
    }
}
