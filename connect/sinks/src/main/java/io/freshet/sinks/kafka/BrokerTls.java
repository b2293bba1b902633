package io.freshet.sinks.kafka;

import io.freshet.postgres.server.Authorities;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Gives {@code sslrootcert} the meaning that it has in a URL of PostgreSQL's. Each of Kafka's clients makes its own. */
public final class BrokerTls implements SslEngineFactory {
    private final SSLContext context;

    public BrokerTls() throws GeneralSecurityException {
        context = SSLContext.getInstance("TLS");
    }

    @Override
    public void configure(Map<String, ?> settings) {
        try {
            Authorities trusted = settings.get(SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG) instanceof String file
                    ? Authorities.in(Path.of(file), null)
                    : Authorities.ofJdk();
            context.init(null, new TrustManager[] {trusted}, null);
        } catch (IOException | GeneralSecurityException e) {
            throw new InvalidConfigurationException(e.getMessage());
        }
    }

    @Override
    public SSLEngine createClientSslEngine(String host, int port, String identification) {
        SSLEngine engine = context.createSSLEngine(host, port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm(identification);
        engine.setSSLParameters(parameters);
        return engine;
    }

    @Override
    public SSLEngine createServerSslEngine(String host, int port) {
        throw new UnsupportedOperationException("a sink is only a client");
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
