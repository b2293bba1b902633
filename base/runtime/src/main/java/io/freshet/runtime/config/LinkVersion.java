package io.freshet.runtime.config;

import io.freshet.core.Versions;
import java.util.function.Consumer;

/**
 * Keeps the cluster version ahead of the messages at one end of a link. An empty frame, which no message is, says that its sender
 * speaks one version more. So no process reads a byte that was written at a version before it speaks that version itself, and one that
 * can't speak it stops first.
 */
public final class LinkVersion {
    private static final byte[] MARK = new byte[0];

    private final SpokenVersion spoken;
    private final Consumer<byte[]> out;
    private int told = Versions.FIRST;
    private int heard = Versions.FIRST;

    /** {@code out} queues a frame. */
    public LinkVersion(SpokenVersion spoken, Consumer<byte[]> out) {
        this.spoken = spoken;
        this.out = out;
    }

    /** Queues a message that has been encoded, after the marks that are due. */
    public void send(byte[] message) {
        for (; told < spoken.get(); told++) {
            out.accept(MARK);
        }
        out.accept(message);
    }

    /**
     * Takes an empty frame.
     *
     * @throws VersionException if this build is too old for the peer
     */
    public void marked() {
        spoken.hear(++heard);
    }

    /** If so, its messages can't be read, and the link must be closed. */
    public boolean isPeerTooOld() {
        return heard < spoken.own().oldest();
    }
}
