package io.freshet.expr.function;

import io.freshet.expr.Collation;
import io.freshet.expr.SqlType;
import io.freshet.expr.locale.Alphabet;
import io.freshet.expr.value.SessionZones;
import io.freshet.expr.value.ValueType;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What stays the same over all the rows of one compiled call. Threads may share it. */
public final class CallSite {
    private record Memo(Object key, Object value) {}

    final List<SqlType> types;
    final List<ValueType> valueTypes;
    /** The time zone of the operands or the result, which resolution gives them where it matters. */
    final ZoneId zone;

    /** Its name; null for UTC. */
    final @Nullable String zoneName;
    /** Resolution gives all the strings among the operands one collation. */
    final Collation collation;

    final Alphabet alphabet;
    private volatile @Nullable Memo memo;

    public CallSite(List<SqlType> argumentTypes, SqlType result) {
        this.types = argumentTypes;
        this.valueTypes = argumentTypes.stream().map(ValueType::of).toList();
        SqlType zoned =
                types.stream().filter(type -> type.zone() != null).findFirst().orElse(result);
        this.zone = SessionZones.of(zoned);
        this.zoneName = zoned.zone();
        this.collation = types.stream()
                .filter(SqlType::isCollatable)
                .findFirst()
                .orElse(result)
                .collation();
        this.alphabet = Alphabet.of(collation);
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
