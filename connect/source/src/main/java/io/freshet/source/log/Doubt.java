package io.freshet.source.log;

import io.freshet.core.codec.Tag;

/** Whether a source may have forgotten commits, from the surest to the worst. */
public enum Doubt {
    @Tag(1)
    NONE,
    /** Unproven, but its log has all that its replicas have had. It takes requests, and keeps its new commits from them. */
    @Tag(4)
    WITNESSED,
    /** Most voters have restarted, perhaps on old copies of their folders. */
    @Tag(2)
    UNPROVEN,
    /** Commits are gone, or may be without a trace. Nobody knows the last position that was used. */
    @Tag(3)
    LOST,
    /** As {@link #LOST}, and a gateway has seen them. Only an operator ends this, since the gateway may forget. */
    @Tag(5)
    CONTRADICTED
}
