package io.freshet.capture.log;

import io.freshet.connect.api.Keys;
import io.freshet.core.storage.Slice;
import java.util.function.Predicate;

/**
 * Gives keys to the rows of a table that has none. An edit's key is a digest of its row, and the equal rows are stored
 * under that digest and the numbers from 0 up, with no gap.
 */
final class Duplicates {

    private Duplicates() {}

    /** The key for one more of these rows. */
    static Slice next(Slice digest, Predicate<Slice> exists) {
        return Keys.numbered(digest, count(digest, exists));
    }

    /** The key of the last of these rows, or one that is not in use if there is none. */
    static Slice last(Slice digest, Predicate<Slice> exists) {
        return Keys.numbered(digest, Math.max(0, count(digest, exists) - 1));
    }

    private static long count(Slice digest, Predicate<Slice> exists) {
        long least = 0;
        long most = 0;
        while (exists.test(Keys.numbered(digest, most))) {
            least = most + 1;
            most = 2 * most + 1;
        }
        while (least < most) {
            long middle = (least + most) >>> 1;
            if (exists.test(Keys.numbered(digest, middle))) {
                least = middle + 1;
            } else {
                most = middle;
            }
        }
        return least;
    }
}
