package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.graph.Audience;

/** An {@link Audience} in arrays. */
final class Recipients {
    private final int tagColumn;
    private final int[][] viewsByTag;

    Recipients(Audience audience) {
        this.tagColumn = audience.tagColumn();
        this.viewsByTag = audience.viewsByTag().stream().map(Columns::toArray).toArray(int[][]::new);
    }

    int[] of(Chunk chunk, int row) {
        return viewsByTag[tagOf(chunk, tagColumn, row)];
    }

    static int tagOf(Chunk chunk, int tagColumn, int row) {
        return tagColumn == Audience.UNTAGGED
                ? 0
                : (int) chunk.vector(tagColumn).word(row);
    }
}
