package io.freshet.dataflow.graph;

import java.util.List;

/**
 * The views that a row concerns, by their places in the group.
 *
 * @param tagColumn the column that tells apart the members of a merged family, or {@link #UNTAGGED}
 * @param viewsByTag the views for each tag, or one list if there is no tag
 */
public record Audience(int tagColumn, List<List<Integer>> viewsByTag) {
    public static final int UNTAGGED = -1;
    public static final Audience NOBODY = new Audience(UNTAGGED, List.of(List.of()));
}
