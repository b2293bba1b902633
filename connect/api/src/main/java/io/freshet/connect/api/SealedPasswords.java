package io.freshet.connect.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.SourceOption;
import io.freshet.runtime.config.ClusterConfig;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Encrypts the passwords of other servers with the cluster's secret, which no catalog holds. */
public final class SealedPasswords {
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final SecureRandom NONCES = new SecureRandom();

    private SealedPasswords() {}

    /** Nothing if it was sealed under another secret. */
    public static Optional<String> open(String text, ClusterConfig config) {
        byte[] sealed = Base64.getDecoder().decode(text);
        try {
            Cipher cipher = cipher(Cipher.DECRYPT_MODE, Arrays.copyOf(sealed, NONCE_BYTES), config);
            return Optional.of(new String(cipher.doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES), UTF_8));
        } catch (GeneralSecurityException e) {
            return Optional.empty();
        }
    }

    /** For another cluster. One that can't be opened did not work before either, and is left for its user to report. */
    public static String reseal(String text, ClusterConfig from, ClusterConfig to) {
        return open(text, from).map(password -> seal(password, to)).orElse(text);
    }

    /** The source for another cluster, which has a secret of its own. */
    public static SourceDef reseal(SourceDef source, ClusterConfig from, ClusterConfig to) {
        return source.with(source.options().stream()
                .<SourceOption>map(option -> switch (option) {
                    case SourceOption.Text text -> text;
                    case SourceOption.Secret(String name, String sealed) ->
                        new SourceOption.Secret(name, reseal(sealed, from, to));
                    case SourceOption.Server(String name, ServerUrl url) ->
                        new SourceOption.Server(name, reseal(url, from, to));
                })
                .toList());
    }

    public static ServerUrl reseal(ServerUrl server, ClusterConfig from, ClusterConfig to) {
        Map<String, String> parameters = new TreeMap<>(server.parameters());
        parameters.replaceAll((name, value) -> ServerUrl.isSealed(name) ? reseal(value, from, to) : value);
        return new ServerUrl(
                server.host(),
                server.port(),
                server.database(),
                server.user(),
                reseal(server.sealedPassword(), from, to),
                parameters);
    }

    public static String seal(String password, ClusterConfig config) {
        byte[] nonce = new byte[NONCE_BYTES];
        NONCES.nextBytes(nonce);
        try {
            byte[] sealed = cipher(Cipher.ENCRYPT_MODE, nonce, config).doFinal(password.getBytes(UTF_8));
            return Base64.getEncoder()
                    .encodeToString(ByteBuffer.allocate(NONCE_BYTES + sealed.length)
                            .put(nonce)
                            .put(sealed)
                            .array());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JVM has AES-GCM", e);
        }
    }

    private static Cipher cipher(int mode, byte[] nonce, ClusterConfig config) throws GeneralSecurityException {
        byte[] key =
                MessageDigest.getInstance("SHA-256").digest(("source passwords:" + config.secret()).getBytes(UTF_8));
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
        return cipher;
    }
}
