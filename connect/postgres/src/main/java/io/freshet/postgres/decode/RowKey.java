package io.freshet.postgres.decode;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Stream;

/**
 * A row of a table, by the exact texts that the server writes for its key.
 *
 * @param packed their bytes, one to a character, with a zero between two columns. No text of PostgreSQL's has one.
 */
record RowKey(long tableId, String packed) {
    static final String SEPARATOR = "\0";

    List<String> texts() {
        return Stream.of(packed.split(SEPARATOR, -1))
                .map(part -> new String(part.getBytes(ISO_8859_1), UTF_8))
                .toList();
    }
}
