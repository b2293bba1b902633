package io.freshet.kafka.access;

import io.freshet.core.Check;
import io.freshet.runtime.tls.PemFiles;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Gives {@code sslrootcert}, {@code sslcert} and {@code sslkey} the meanings that they have in a URL of PostgreSQL's. Each of Kafka's clients makes its own. */
public final class BrokerTls implements SslEngineFactory {
    private @Nullable SSLContext context;

    /** For a server that these authorities certify, or with null the machine's own. */
    static SSLContext contextOf(@Nullable String authorities, @Nullable String certificate, @Nullable String key) {
        try {
            return PemFiles.clientContext(authorities, certificate, key);
        } catch (IOException | GeneralSecurityException | InvalidPathException e) {
            throw new InvalidConfigurationException(e.getMessage());
        }
    }

    @Override
    public void configure(Map<String, ?> settings) {
        context = contextOf(
                (String) settings.get(BrokerAccess.settingOf(BrokerAccess.SSLROOTCERT)),
                (String) settings.get(BrokerAccess.settingOf(BrokerAccess.SSLCERT)),
                (String) settings.get(BrokerAccess.settingOf(BrokerAccess.SSLKEY)));
    }

    @Override
    public SSLEngine createClientSslEngine(String host, int port, String identification) {
        SSLEngine engine = Check.notNull(context, "the context").createSSLEngine(host, port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm(identification);
        engine.setSSLParameters(parameters);
        return engine;
    }

    @Override
    public SSLEngine createServerSslEngine(String host, int port) {
        throw new UnsupportedOperationException("Freshet is only a client");
    }

    @Override
    public boolean shouldBeRebuilt(Map<String, Object> settings) {
        return false;
    }

    @Override
    public Set<String> reconfigurableConfigs() {
        return Set.of();
    }

    @Override
    public @Nullable KeyStore keystore() {
        return null;
    }

    @Override
    public @Nullable KeyStore truststore() {
        return null;
    }

    @Override
    public void close() {}
}
