package io.freshet.gateway.wire;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.limit.Claim;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Cuts a client's bytes into {@link Frontend} messages. */
public final class FrontendDecoder extends ByteToMessageDecoder {
    /** The longest message, but for CopyData, which may have any length. */
    public static final int MAX_MESSAGE_BYTES = 64 << 20;

    /** The longest message from a client that has not yet proved who it is. PostgreSQL's limit is the same. */
    private static final int MAX_GREETING_BYTES = 10_000;

    /** The bytes as they arrive, the message made of them, and its values. */
    private static final int COPIES = 3;

    private static final int LENGTH_BYTES = Integer.BYTES;
    private static final String REQUEST_TYPES = "QPBDECHSdcfXF";

    private enum Phase {
        STARTUP,
        AUTHENTICATION,
        SESSION,
        GARBLED
    }

    private Phase phase = Phase.STARTUP;
    private final Claim memory = new Claim();
    private int copyBytesLeft;
    private int refusedBytesLeft;

    /** Accepts requests from now on. */
    public void authenticated() {
        phase = Phase.SESSION;
    }

    /** Whether bytes have arrived that are not yet part of a message. */
    public boolean hasBufferedInput() {
        return actualReadableBytes() > 0 || copyBytesLeft > 0 || refusedBytesLeft > 0;
    }

    /** How much has arrived of a message that is not yet whole. */
    public int bufferedBytes() {
        return actualReadableBytes();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        try {
            switch (phase) {
                case STARTUP -> decodeStartup(in, out);
                case AUTHENTICATION -> decodeSaslResponse(in, out);
                case SESSION -> decodeRequest(in, out);
                case GARBLED -> in.skipBytes(in.readableBytes());
            }
        } catch (SqlException error) {
            phase = Phase.GARBLED;
            in.skipBytes(in.readableBytes());
            out.add(new Frontend.Garbled(error));
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        memory.close();
    }

    private void decodeStartup(ByteBuf in, List<Object> out) {
        if (in.readableBytes() < LENGTH_BYTES) {
            return;
        }
        int length = in.getInt(in.readerIndex());
        if (length < 2 * LENGTH_BYTES || length > MAX_GREETING_BYTES) {
            throw violation("invalid length of startup packet");
        }
        if (in.readableBytes() < length) {
            return;
        }
        Frontend.Greeting greeting = new MessageBody(in.readSlice(length).skipBytes(LENGTH_BYTES)).greeting();
        if (greeting instanceof Frontend.Startup) {
            phase = Phase.AUTHENTICATION;
        }
        out.add(greeting);
    }

    private void decodeSaslResponse(ByteBuf in, List<Object> out) {
        if (in.readableBytes() < 1 + LENGTH_BYTES) {
            return;
        }
        int length = bodyLength(in);
        if (in.getByte(in.readerIndex()) != 'p' || length > MAX_GREETING_BYTES) {
            throw violation("expected a SASL response");
        }
        if (in.readableBytes() >= 1 + LENGTH_BYTES + length) {
            out.add(new Frontend.SaslResponse(take(in.skipBytes(1 + LENGTH_BYTES), length)));
        }
    }

    private void decodeRequest(ByteBuf in, List<Object> out) {
        if (copyBytesLeft > 0) {
            int length = Math.min(copyBytesLeft, in.readableBytes());
            copyBytesLeft -= length;
            out.add(new Frontend.CopyData(take(in, length)));
        } else if (refusedBytesLeft > 0) {
            int length = Math.min(refusedBytesLeft, in.readableBytes());
            refusedBytesLeft -= length;
            in.skipBytes(length);
        } else if (in.readableBytes() >= 1 + LENGTH_BYTES) {
            decodeFrame(in, out);
        }
    }

    private void decodeFrame(ByteBuf in, List<Object> out) {
        char type = (char) in.getUnsignedByte(in.readerIndex());
        if (REQUEST_TYPES.indexOf(type) < 0) {
            throw violation("invalid frontend message type " + (int) type);
        }
        int length = bodyLength(in);
        if (type == 'd') {
            in.skipBytes(1 + LENGTH_BYTES);
            copyBytesLeft = length;
        } else if (length > MAX_MESSAGE_BYTES
                || !memory.tryResize((long) COPIES * Math.min(length, in.readableBytes()))) {
            memory.release();
            in.skipBytes(1 + LENGTH_BYTES);
            refusedBytesLeft = length;
            out.add(refused(
                    type, length > MAX_MESSAGE_BYTES ? tooLong(length) : Claim.refusal((long) COPIES * length)));
        } else if (in.readableBytes() >= 1 + LENGTH_BYTES + length) {
            memory.release();
            MessageBody body = new MessageBody(in.skipBytes(1 + LENGTH_BYTES).readSlice(length));
            try {
                out.add(body.request(type));
            } catch (SqlException error) {
                out.add(refused(type, error));
            }
        }
    }

    private static int bodyLength(ByteBuf in) {
        int length = in.getInt(in.readerIndex() + 1);
        if (length < LENGTH_BYTES) {
            throw violation("invalid message length");
        }
        return length - LENGTH_BYTES;
    }

    private static byte[] take(ByteBuf in, int length) {
        byte[] bytes = new byte[length];
        in.readBytes(bytes);
        return bytes;
    }

    private static Frontend.Refused refused(char type, SqlException error) {
        return new Frontend.Refused(type == 'Q' || type == 'F', error);
    }

    private static SqlException tooLong(int length) {
        return new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "a message of " + length + " bytes is over the limit of " + MAX_MESSAGE_BYTES);
    }

    static SqlException violation(String message) {
        return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
    }
}
