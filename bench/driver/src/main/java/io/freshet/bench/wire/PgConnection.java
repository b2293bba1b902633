package io.freshet.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One connection, whose requests are answered in turn. All values travel as text. */
public final class PgConnection {
    /** What the server says. A buffer is valid only during the call. */
    public interface Listener {
        /** Whether it is among a gateway's subscribers, who are too many for one address. */
        default boolean isOneOfThousands() {
            return false;
        }

        /** The login or the last request is over, with its first error if it had one. */
        void ready(@Nullable ServerError error);

        /** The connection is gone, or never came about. Nothing follows. */
        void closed();

        /** The client itself has failed: the server broke the protocol, or a callback threw. */
        void broken(Throwable cause);

        default void dataRow(ByteBuf message) {}

        default void copyLine(ByteBuf line) {}

        default void commandComplete(String tag) {}

        default void notice(ServerError notice) {}
    }

    private static final int HEADER_BYTES = 5;

    /** A gateway that has just been given another's clients is slow to admit them, and starting again elsewhere only adds work. */
    private static final long LOGIN_NANOS = Duration.ofSeconds(5).toNanos();

    private final Channel channel;
    private final Outbox out;
    private final Endpoint endpoint;
    private final Listener listener;
    private final Map<String, String> parameters = new HashMap<>();
    private final Map<String, String> statementNames = new HashMap<>();
    /** Statements that were sent to be prepared, which an earlier error makes the server skip. */
    private final Queue<String> unconfirmed = new ArrayDeque<>();

    private final Scram scram;
    private final long openedAt = System.nanoTime();
    private boolean isLoggedIn;
    private boolean isGathering;

    /** How many of the requests that were gathered are unanswered. */
    private int gathered;

    private int statementCount;
    private @Nullable ServerError error;

    private PgConnection(Channel channel, Endpoint endpoint, Listener listener) {
        this.channel = channel;
        this.out = new Outbox(channel);
        this.endpoint = endpoint;
        this.listener = listener;
        this.scram = new Scram(endpoint.password());
    }

    /** Call it on the loop. */
    public static PgConnection open(EventLoop loop, Endpoint endpoint, Listener listener) {
        Channel channel = Loops.newChannel();
        PgConnection connection = new PgConnection(channel, endpoint, listener);
        ServerSockets.connect(
                channel, loop, endpoint.host(), endpoint.port(), listener.isOneOfThousands(), connection.new Inbox());
        channel.closeFuture().addListener(_ -> Loops.later(loop, 0, connection::closed));
        return connection;
    }

    /** Writes a DataRow as a line of COPY's text format without its line end. Lumen's values need no escapes. */
    public static String rowText(ByteBuf dataRow) {
        StringBuilder text = new StringBuilder();
        for (int left = dataRow.readShort(); left > 0; left--) {
            int length = dataRow.readInt();
            text.append(length < 0 ? "\\N" : dataRow.readCharSequence(length, UTF_8))
                    .append(left > 1 ? "\t" : "");
        }
        return text.toString();
    }

    /** From now on, closes the connection whenever nothing has arrived for this long, and the client minds. */
    public void closeAfterSilence(Duration silence, BooleanSupplier minds) {
        if (!channel.isActive()) {
            // The handler's clock starts only once a connection is made, which a lost machine never does.
            Loops.later(channel.eventLoop(), silence.toNanos(), () -> {
                if (!channel.isActive() && minds.getAsBoolean()) {
                    close();
                }
            });
        }
        channel.pipeline().addFirst(new ReadTimeoutHandler(silence.toMillis(), TimeUnit.MILLISECONDS) {
            @Override
            protected void readTimedOut(ChannelHandlerContext context) {
                if ((isLoggedIn || System.nanoTime() - openedAt >= LOGIN_NANOS) && minds.getAsBoolean()) {
                    PgConnection.this.close();
                }
            }
        });
    }

    /** The value that the server last reported for a setting, or the empty string. */
    public String parameter(String name) {
        return parameters.getOrDefault(name, "");
    }

    /** Sends a request in the simple protocol. */
    public void query(String sql) {
        out.begin('Q').string(sql).end().flush();
    }

    /** Adds a statement to the request that {@link #sync} sends. It is prepared once for each connection. */
    public void execute(String sql, int parameterCount, IntFunction<@Nullable CharSequence> parameter) {
        String name = statementNames.get(sql);
        if (name == null) {
            name = "s" + statementCount++;
            statementNames.put(sql, name);
            unconfirmed.add(sql);
            out.begin('P').string(name).string(sql).int16(0).end();
        }
        out.begin('B').string("").string(name).int16(0).int16(parameterCount);
        for (int i = 0; i < parameterCount; i++) {
            out.value(parameter.apply(i));
        }
        out.int16(0).end();
        out.begin('E').string("").int32(0).end();
    }

    public void sync() {
        out.begin('S').end();
        if (isGathering) {
            gathered++;
        } else {
            out.flush();
        }
    }

    /** Keeps the requests that {@link #sync} ends until {@link #sendGathered}. Call it only while none is unanswered. */
    void gather() {
        isGathering = true;
    }

    /** Whether a request prepares a statement. No other may follow it before its answer, since an error would make the server skip that. */
    boolean isPreparing() {
        return !unconfirmed.isEmpty();
    }

    void sendGathered() {
        isGathering = false;
        if (gathered > 0) {
            out.flush();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The listener hears of it.
    public void close() {
        channel.close();
    }

    private void receive(char type, ByteBuf body) throws GeneralSecurityException {
        switch (type) {
            case 'd' -> listener.copyLine(body);
            case 'D' -> listener.dataRow(body);
            case 'C' -> listener.commandComplete(readString(body));
            case 'S' -> parameters.put(readString(body), readString(body));
            case 'Z' -> ready();
            case '1' -> unconfirmed.remove();
            case 'E' -> error = error == null ? readError(body) : error;
            case 'N' -> listener.notice(readError(body));
            case 'R' -> authenticate(body);
            default -> {} // Descriptions, keys and confirmations, which this client has no use for.
        }
    }

    private void ready() {
        isLoggedIn = true;
        gathered = Math.max(0, gathered - 1);
        while (gathered == 0 && !unconfirmed.isEmpty()) {
            statementNames.remove(unconfirmed.remove());
        }
        ServerError first = error;
        error = null;
        listener.ready(first);
    }

    /** An error with nothing after it is the server's reason for hanging up, such as a refused login. */
    private void closed() {
        if (error != null && !error.isTransient()) {
            listener.broken(new IOException(endpoint + " closed a connection: " + error));
        }
        listener.closed();
    }

    private void authenticate(ByteBuf body) throws GeneralSecurityException {
        int step = body.readInt();
        switch (step) {
            case 0, 12 -> {} // Accepted; the server's own proof.
            case 10 ->
                out.begin('p')
                        .string(Scram.MECHANISM)
                        .value(scram.firstMessage())
                        .end()
                        .flush();
            case 11 ->
                out.begin('p')
                        .bytes(scram.finalMessage(body.toString(UTF_8)))
                        .end()
                        .flush();
            default -> throw new GeneralSecurityException("the server asks for authentication method " + step);
        }
    }

    private static ServerError readError(ByteBuf body) {
        Map<Character, String> fields = new HashMap<>();
        for (byte field = body.readByte(); field != 0; field = body.readByte()) {
            fields.put((char) field, readString(body));
        }
        return new ServerError(fields.getOrDefault('C', "XX000"), fields.getOrDefault('M', ""));
    }

    private static String readString(ByteBuf body) {
        String text = body.readCharSequence(body.bytesBefore((byte) 0), UTF_8).toString();
        body.skipBytes(1);
        return text;
    }

    private final class Inbox extends ByteToMessageDecoder {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            out.startup(endpoint.user(), endpoint.database());
            out.flush();
        }

        /** Narrows the buffer to each message in turn, so that a line costs no allocation. */
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused)
                throws GeneralSecurityException {

            int limit = in.writerIndex();
            while (in.readableBytes() >= HEADER_BYTES) {
                int start = in.readerIndex();
                int end = start + 1 + in.getInt(start + 1);
                if (end > limit) {
                    return;
                }
                try {
                    receive((char) in.getByte(start), in.setIndex(start + HEADER_BYTES, end));
                } finally {
                    in.setIndex(end, limit);
                }
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {

                listener.broken(cause);
            }
            close();
        }
    }
}
