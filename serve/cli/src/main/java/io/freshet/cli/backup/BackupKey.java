package io.freshet.cli.backup;

import static io.freshet.cli.CommandException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.GeneralSecurityException;
import java.util.Base64;

/** Encrypts the files of backups with Tink's streaming AES-256-GCM. A file opens only whole, and under the name that it was given. */
public final class BackupKey {
    private static final int KEY_BYTES = 32;
    private static final int SEGMENT_BYTES = 1 << 16;

    private final AesGcmHkdfStreaming cipher;

    /** Takes random bytes in Base64. A phrase could be guessed by whoever can read the bucket. */
    public BackupKey(String base64) {
        String key = base64.replace("\uFEFF", "").strip();
        require(
                key.matches("[A-Za-z0-9+/]{43}="),
                "a backup's key is 32 random bytes in Base64: make one with openssl rand -base64 32");
        try {
            cipher =
                    new AesGcmHkdfStreaming(Base64.getDecoder().decode(key), "HmacSha256", KEY_BYTES, SEGMENT_BYTES, 0);
        } catch (GeneralSecurityException e) {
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
