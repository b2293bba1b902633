package io.freshet.dataflow.lower;

import java.util.List;
import java.util.stream.Stream;

/** Small helpers for the lists that lowering is full of. */
public final class Lists {
    private Lists() {}

    static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
        return Stream.<T>concat(first.stream(), second.stream()).toList();
    }

    /** The item's place in the list, to which it is added if it isn't there. */
    public static <T> int intern(List<T> list, T item) {
        if (!list.contains(item)) {
            list.add(item);
        }
        return list.indexOf(item);
    }
}
