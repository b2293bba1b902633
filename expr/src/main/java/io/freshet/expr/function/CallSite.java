package io.freshet.expr.function;

import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What stays the same over all the rows of one compiled call. Threads may share it. */
public final class CallSite {
    private record Memo(Object key, Object value) {}

    final List<SqlType> types;
    final List<ValueType> valueTypes;
    private volatile @Nullable Memo memo;

    public CallSite(List<SqlType> argumentTypes) {
        this.types = argumentTypes;
        this.valueTypes = argumentTypes.stream().map(ValueType::of).toList();
    }

    @SuppressWarnings("unchecked") // A site calls one function, which always remembers the same type.
    <K, V> V remembered(K key, Function<K, V> compute) {
        Memo last = memo;
        if (last == null || !last.key().equals(key)) {
            last = new Memo(key, compute.apply(key));
            memo = last;
        }
        return (V) last.value();
    }
}
