package io.freshet.store.rows;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A sequence that is produced as it is pulled. A stream's iterator won't do: it buffers each flat-mapped part whole. */
@FunctionalInterface
public interface Pieces<T> {
    /** The next piece, or null from the end onward. */
    @Nullable
    T next();

    static <T> Pieces<T> of(List<? extends T> items) {
        Iterator<? extends T> remaining = items.iterator();
        return () -> remaining.hasNext() ? remaining.next() : null;
    }

    /** Makes each piece from its number, when it is pulled. */
    static <T> Pieces<T> range(int from, int to, IntFunction<T> piece) {
        Iterator<Integer> remaining = IntStream.range(from, to).iterator();
        return () -> remaining.hasNext() ? piece.apply(remaining.next()) : null;
    }

    static <T> Pieces<T> one(T item) {
        return of(List.of(item));
    }

    /** The pieces of each part in turn. */
    static <T> Pieces<T> concat(List<Pieces<T>> parts) {
        return Pieces.<Pieces<T>>of(parts).flatMap(part -> part);
    }

    default <R> Pieces<R> map(Function<T, R> convert) {
        return () -> {
            T piece = next();
            return piece == null ? null : convert.apply(piece);
        };
    }

    default <R> Pieces<R> flatMap(Function<T, Pieces<R>> expand) {
        Pieces<T> outer = this;
        return new Pieces<>() {
            private Pieces<R> inner = () -> null;

            @Override
            public @Nullable R next() {
                R piece = inner.next();
                while (piece == null) {
                    T part = outer.next();
                    if (part == null) {
                        return null;
                    }
                    inner = expand.apply(part);
                    piece = inner.next();
                }
                return piece;
            }
        };
    }

    default Pieces<T> followedBy(T last) {
        return concat(List.of(this, one(last)));
    }

    default List<T> toList() {
        List<T> all = new ArrayList<>();
        for (T piece = next(); piece != null; piece = next()) {
            all.add(piece);
        }
        return all;
    }
}
