package io.freshet.catalog.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.StringPrep;
import com.ibm.icu.text.StringPrepParseException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.SecretKeySpec;

/** What a server keeps of a password: enough to check it, and not enough to log in with. */
public record ScramVerifier(int iterations, byte[] salt, byte[] storedKey, byte[] serverKey) {
    public static final int ITERATIONS = 4096;
    public static final int SALT_BYTES = 16;
    private static final Pattern TEXT_FORM =
            Pattern.compile("SCRAM-SHA-256\\$([1-9]\\d{0,5}):((?:B{4}){1,64}(?:B{2}==|B{3}=)?)\\$(B{43}=):(B{43}=)"
                    .replace("B", "[A-Za-z0-9+/]"));
    private static final String HMAC = "HmacSHA256";

    /** Derives a verifier, which takes a few milliseconds. */
    public static ScramVerifier of(String password, byte[] salt) {
        return derive(password, salt, ITERATIONS);
    }

    /** Reads a verifier that a client has derived itself, as psql's {@code \password} does. */
    public static Optional<ScramVerifier> parse(String text) {
        Matcher parts = TEXT_FORM.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        Base64.Decoder base64 = Base64.getDecoder();
        return Optional.of(new ScramVerifier(
                Integer.parseInt(parts.group(1)),
                base64.decode(parts.group(2)),
                base64.decode(parts.group(3)),
                base64.decode(parts.group(4))));
    }

    /** Checks a password that was sent in the clear, which takes as long as {@link #of}. */
    public boolean matches(String password) {
        return MessageDigest.isEqual(derive(password, salt, iterations).storedKey, storedKey);
    }

    private static ScramVerifier derive(String password, byte[] salt, int iterations) {
        char[] prepared = prepare(password).toCharArray();
        try {
            byte[] salted = SecretKeyFactory.getInstance("PBKDF2With" + HMAC)
                    .generateSecret(new PBEKeySpec(prepared, salt, iterations, 256))
                    .getEncoded();
            return new ScramVerifier(iterations, salt, sha256(hmac(salted, "Client Key")), hmac(salted, "Server Key"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has PBKDF2", e);
        }
    }

    /** As PostgreSQL and its clients do, it takes a password as it is if SASLprep refuses it or leaves nothing. */
    private static String prepare(String password) {
        try {
            String prepared =
                    StringPrep.getInstance(StringPrep.RFC4013_SASLPREP).prepare(password, StringPrep.DEFAULT);
            return prepared.isEmpty() ? password : prepared;
        } catch (StringPrepParseException e) {
            return password;
        }
    }

    public static byte[] hmac(byte[] key, String message) {
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(key, HMAC));
            return mac.doFinal(message.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC-SHA-256", e);
        }
    }

    public static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
