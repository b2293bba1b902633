package io.freshet.expr.value;

import io.freshet.expr.Datum;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range that is not empty. It is encoded as a row of its bounds and what they include, and an empty one as no bytes. */
public record Range(Bound lower, Bound upper) {
    public static final Datum EMPTY = Datum.of(new byte[0]);

    /** One end, whose value is NULL if the range has none on that side. */
    public record Bound(Datum value, boolean inclusive, boolean isLower) {
        /** The bound of what lies on the other side of this one. */
        public Bound opposite() {
            return new Bound(value, !inclusive, !isLower);
        }

        /** Whether it is just before its value (-1), on it (0) or just after it (1). */
        int lean() {
            return inclusive ? 0 : isLower ? 1 : -1;
        }

        /** Whether it is before all values (-1), among them (0) or after them (1). */
        int reach() {
            return !value.isNull() ? 0 : isLower ? -1 : 1;
        }
    }

    /** Null for an empty range. */
    public static @Nullable Range of(Datum value) {
        List<Datum> parts = Datum.fromRow(value.bytes());
        return parts.isEmpty()
                ? null
                : new Range(
                        new Bound(parts.get(0), parts.get(1).word() != 0, true),
                        new Bound(parts.get(2), parts.get(3).word() != 0, false));
    }

    Datum toDatum() {
        return Datum.of(
                Datum.toRow(List.of(lower.value, Datum.of(lower.inclusive), upper.value, Datum.of(upper.inclusive))));
    }
}
