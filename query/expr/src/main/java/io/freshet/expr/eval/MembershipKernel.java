package io.freshet.expr.eval;

import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.ValueType;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** {@code x IN (constants)} and {@code x = ANY (constant array)}, by hashing canonical keys. */
final class MembershipKernel implements Kernel {
    private final LongSet words = new LongOpenHashSet();
    private final Set<ByteBuffer> strings = new HashSet<>();
    private final Operand key;
    private final boolean isEmpty;
    private final boolean hasNull;

    private MembershipKernel(Operand key, List<Datum> members, ValueType type) {
        this.key = key;
        this.isEmpty = members.isEmpty();
        this.hasNull = members.contains(Datum.NULL);
        for (Datum member : members) {
            switch (member.isNull() ? member : type.key(member)) {
                case Datum.Word(long word) -> words.add(word);
                case Datum.Bytes(byte[] bytes) -> strings.add(ByteBuffer.wrap(bytes));
                case Datum.Null _, Datum.Failure _ -> {}
            }
        }
    }

    static Kernel of(Operand key, List<Datum> members, SqlType type) {
        return new MembershipKernel(key, members, ValueType.of(type));
    }

    /** For an array that is the same in every row, but may be a parameter, so is hashed for each batch. */
    static Kernel ofArray(Operand key, Operand array, SqlType elementType) {
        return batch -> {
            Vector value = array.run(batch);
            batch.effort().add(value.payloadBytes(0));
            return value.tag(0) == RowFormat.BYTES
                    ? of(key, ArrayValues.elements(Datum.of(value, 0)), elementType)
                            .run(batch)
                    : value.repeat(0, batch.rows());
        };
    }

    @Override
    public Vector run(Batch batch) {
        Vector keys = key.run(batch);
        Vector out = new Vector(batch.rows());
        for (int row = 0; row < out.size(); row++) {
            int at = row & key.mask();
            batch.effort().add(keys.payloadBytes(at) / Long.BYTES);
            if (keys.isError(at) || (keys.isNull(at) && !isEmpty)) {
                out.set(row, keys, at);
            } else if (contains(keys, at)) {
                out.setWord(row, 1);
            } else if (!hasNull) {
                out.setWord(row, 0);
            }
        }
        return out;
    }

    private boolean contains(Vector keys, int row) {
        return keys.tag(row) == RowFormat.BYTES
                ? strings.contains(ByteBuffer.wrap(keys.heap(), keys.offset(row), keys.length(row)))
                : words.contains(keys.word(row));
    }
}
