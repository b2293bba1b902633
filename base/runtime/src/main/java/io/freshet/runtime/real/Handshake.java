package io.freshet.runtime.real;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * How a link opens. The listener sends a {@link Challenge}, the caller a {@link Hello}, and the listener a
 * {@link Welcome} or a {@link Refusal}. Each side proves the secret with a keyed hash over both sides' nonces, so the
 * secret never travels and a recorded proof is of no use.
 */
final class Handshake {
    static final int VERSION = 2;
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final String ALGORITHM = "HmacSHA256";
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Codec<Message> MESSAGES = Codec.of(Message.class);
    private static final Codec<Claim> CLAIMS = Codec.of(Claim.class);

    private Handshake() {}

    sealed interface Message {}

    @Tag(1)
    record Challenge(int version, byte[] nonce) implements Message {}

    @Tag(2)
    record Hello(Intent intent, byte[] proof) implements Message {}

    @Tag(3)
    record Welcome(byte[] proof) implements Message {}

    /**
     * The listener will not take the link.
     *
     * @param routine whether that is to be expected, as while a node is starting
     */
    @Tag(4)
    record Refusal(String reason, boolean routine) implements Message {}

    /** Who is calling whom, and what for. */
    record Intent(String from, String fromAddress, String to, String protocol, byte[] nonce) {}

    enum Side {
        @Tag(1)
        CALLER,
        @Tag(2)
        LISTENER
    }

    /** What a proof covers. It names the side, so that neither's proof can be sent back as the other's. */
    record Claim(Side side, Challenge challenge, Intent intent, byte[] certificate) {
        byte[] prove(String secret) {
            try {
                Mac mac = Mac.getInstance(ALGORITHM);
                mac.init(new SecretKeySpec(secret.getBytes(UTF_8), ALGORITHM));
                return mac.doFinal(CLAIMS.encode(this));
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("every JDK has " + ALGORITHM, e);
            }
        }

        boolean isProvedBy(byte[] proof, String secret) {
            return MessageDigest.isEqual(prove(secret), proof);
        }
    }

    static byte[] nonce() {
        byte[] nonce = new byte[16];
        RANDOM.nextBytes(nonce);
        return nonce;
    }

    static long randomLong() {
        return RANDOM.nextLong();
    }

    static ChannelFuture send(Channel channel, Message message) {
        return channel.writeAndFlush(Frames.of(channel, MESSAGES.encode(message)));
    }

    static Message decode(ByteBuf frame) {
        return MESSAGES.decode(frame.nioBuffer());
    }
}
