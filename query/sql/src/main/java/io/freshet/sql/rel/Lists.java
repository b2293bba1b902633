package io.freshet.sql.rel;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Small operations on immutable lists. */
public final class Lists {
    private Lists() {}

    public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    public static <T> List<T> append(List<? extends T> list, T last) {
        return concat(list, List.of(last));
    }

    /** It is no stream, which would add eight frames to the stack for each level that a statement nests. */
    public static <T, R> List<R> map(List<? extends T> list, Function<? super T, ? extends R> function) {
        List<R> mapped = new ArrayList<>(list.size());
        for (T item : list) {
            mapped.add(function.apply(item));
        }
        return List.copyOf(mapped);
    }
}
