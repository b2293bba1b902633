package io.freshet.mysql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.api.Description;
import io.freshet.core.Hashing;

/**
 * MySQL's own views and grants go by names, and tools migrate a table by renaming another into its place. So Freshet's go by names too:
 * the identity of a table, a column or a label is made of its name.
 */
final class Identities {
    private Identities() {}

    static long of(long owner, String name) {
        return Hashing.combine(owner, Hashing.hash(name.getBytes(UTF_8))) >>> 2 | Description.LEAST_ID;
    }
}
