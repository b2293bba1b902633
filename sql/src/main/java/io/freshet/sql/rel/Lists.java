package io.freshet.sql.rel;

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

    public static <T, R> List<R> map(List<? extends T> list, Function<? super T, ? extends R> function) {
        return list.stream().<R>map(function).toList();
    }
}
