package io.freshet.runtime.net;

/**
 * One end of a connection. Messages arrive once and in order until it closes; then any tail of them may be lost.
 *
 * <p>A dead peer closes the link, but a paused or cut-off one just falls silent, so users need their own timeouts.
 *
 * @param <T> what this end sends
 */
public interface Link<T> {
    /** The largest encoded message. Keep messages to a few megabytes, since each one delays all that follow it. */
    int MAX_MESSAGE_BYTES = 256 << 20;

    /** The name of the node at the other end. */
    String peer();

    /**
     * Encodes the message now and sends it at the end of the loop's turn, or once the link has connected. It never
     * blocks or refuses, so a bulk sender must heed {@link #isWritable}. On a closed link it does nothing.
     */
    void send(T message);

    /** Has what waits for the end of the turn leave now. It is only a hint, and costs a system call. */
    default void flush() {}

    /** False while a few megabytes wait to be sent, until {@link Listener#onWritable}; and false once closed. */
    boolean isWritable();

    /** False once either end has closed the link, as far as this end knows. */
    boolean isOpen();

    /** Stops or resumes the delivery of messages to this end. While it is stopped, the peer's link fills up. */
    void setReading(boolean reading);

    /** Closes the link after what has been sent. This end's listener hears nothing more, not even of the closing. */
    void close();

    /**
     * Hears what happens at one end of a link.
     *
     * @param <T> what this end receives
     */
    @FunctionalInterface
    interface Listener<T> {
        /** The next message has arrived. */
        void onMessage(T message);

        /** The link was not writable, and now is. */
        default void onWritable() {}

        /** The link could not be opened, has broken, or was closed by the peer. This is the last call. */
        default void onClosed() {}
    }
}
