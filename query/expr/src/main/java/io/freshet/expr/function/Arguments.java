package io.freshet.expr.function;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.core.row.Effort;
import io.freshet.core.row.Vector;
import io.freshet.expr.Collation;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Interval;
import io.freshet.expr.value.Jsonb;
import io.freshet.expr.value.ValueType;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cursor over a call's arguments, read where they lie in their vectors. Each byte that is read counts as a step of effort. */
public final class Arguments {
    private final CallSite site;
    private final Vector[] vectors;
    private final int[] masks;
    private final Effort.Tab effort;
    private int row;

    /** @param masks 0 for an argument whose one value serves every row, and -1 for the others */
    public Arguments(CallSite site, Vector[] vectors, int[] masks, Effort.Tab effort) {
        this.effort = effort;
        this.site = site;
        this.vectors = vectors;
        this.masks = masks;
    }

    public void moveTo(int row) {
        this.row = row;
    }

    /** For work that takes longer than reading the arguments does. */
    Effort.Tab effort() {
        return effort;
    }

    private Vector charged(int index) {
        effort.add(vectors[index].payloadBytes(row & masks[index]));
        return vectors[index];
    }

    int count() {
        return vectors.length;
    }

    SqlType type(int index) {
        return site.types.get(index);
    }

    ValueType valueType(int index) {
        return site.valueTypes.get(index);
    }

    ZoneId zone() {
        return site.zone;
    }

    @Nullable
    String zoneName() {
        return site.zoneName;
    }

    Collation collation() {
        return site.collation;
    }

    Alphabet alphabet() {
        return site.alphabet;
    }

    boolean isNull(int index) {
        return vectors[index].isNull(row & masks[index]);
    }

    Datum get(int index) {
        return Datum.of(charged(index), row & masks[index]);
    }

    long word(int index) {
        return vectors[index].word(row & masks[index]);
    }

    int integer(int index) {
        return (int) word(index);
    }

    /** An argument that the caller may leave out. */
    int integerOr(int index, int absent) {
        return index < count() ? integer(index) : absent;
    }

    boolean bool(int index) {
        return word(index) != 0;
    }

    double real(int index) {
        return Double.longBitsToDouble(word(index));
    }

    byte[] bytes(int index) {
        return charged(index).bytes(row & masks[index]);
    }

    String text(int index) {
        return charged(index).text(row & masks[index]);
    }

    /** An argument that the caller may leave out. */
    String textOr(int index, String absent) {
        return index < count() ? text(index) : absent;
    }

    /** The text form of an argument of any type. */
    String formatted(int index) {
        return valueType(index).format(get(index));
    }

    Interval interval(int index) {
        return Interval.at(vectors[index].heap(), vectors[index].offset(row & masks[index]));
    }

    List<Datum> elements(int index) {
        return ArrayValues.elements(get(index));
    }

    JsonNode json(int index) {
        return Jsonb.read(text(index));
    }

    /** Computes something costly, such as a compiled pattern, again only when its key changes. */
    <K, V> V remembered(K key, Function<K, V> compute) {
        return site.remembered(key, compute);
    }
}
