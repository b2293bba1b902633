package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.StreamingAead;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.GeneralSecurityException;
import java.util.Base64;

/** Encrypts the files of backups with Tink's streaming AES-256-GCM. A file opens only whole, and under the name that it was given. */
public final class BackupKey {
    private static final int KEY_BYTES = 32;
    private static final int SEGMENT_BYTES = 1 << 16;
    private static final String MAC = "HmacSha256";
    private static final int REHEARSED_SEGMENT_BYTES = 400;
    private static final int REHEARSED_SEGMENTS = 25_000;

    private final AesGcmHkdfStreaming cipher;

    /** Takes random bytes in Base64. A phrase could be guessed by whoever can read the bucket. */
    public BackupKey(String base64) {
        String key = base64.replace("\uFEFF", "").strip();
        require(
                key.matches("[A-Za-z0-9+/]{43}="),
                "a backup's key is 32 random bytes in Base64: make one with openssl rand -base64 32");
        try {
            cipher = new AesGcmHkdfStreaming(Base64.getDecoder().decode(key), MAC, KEY_BYTES, SEGMENT_BYTES, 0);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("these parameters are valid", e);
        }
    }

    /**
     * Only optimized code has the processor's instructions for AES and SHA-256, and the compiler counts calls, not bytes. So many short
     * messages get it ready in half a second, where a backup's first hundreds of megabytes would take several.
     */
    public static void rehearse() {
        try {
            StreamingAead brief =
                    new AesGcmHkdfStreaming(new byte[KEY_BYTES], MAC, KEY_BYTES, REHEARSED_SEGMENT_BYTES, 0);
            ByteArrayOutputStream sealed = new ByteArrayOutputStream();
            byte[] segment = new byte[REHEARSED_SEGMENT_BYTES];
            try (OutputStream out =
                    new DigestOutputStream(brief.newEncryptingStream(sealed, segment), Checksums.newDigest())) {
                for (int i = 0; i < REHEARSED_SEGMENTS; i++) {
                    out.write(segment);
                }
            }
            try (InputStream in = brief.newDecryptingStream(new ByteArrayInputStream(sealed.toByteArray()), segment)) {
                in.transferTo(OutputStream.nullOutputStream());
            }
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("these parameters are valid", e);
        }
    }

    OutputStream encrypt(String name, OutputStream out) throws IOException {
        try {
            return cipher.newEncryptingStream(out, name.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }

    InputStream decrypt(String name, InputStream in) throws IOException {
        try {
            return cipher.newDecryptingStream(in, name.getBytes(UTF_8));
        } catch (GeneralSecurityException e) {
            throw new IOException(e);
        }
    }
}
