package io.freshet.mysql.server;

import com.github.shyiko.mysql.binlog.network.Authenticator;
import com.github.shyiko.mysql.binlog.network.ClientCapabilities;
import com.github.shyiko.mysql.binlog.network.protocol.GreetingPacket;
import com.github.shyiko.mysql.binlog.network.protocol.PacketChannel;
import com.github.shyiko.mysql.binlog.network.protocol.command.SSLRequestCommand;
import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.SealedPasswords;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.tls.PemFiles;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.InvalidPathException;
import java.security.GeneralSecurityException;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** The start of a connection: TLS and the password. */
final class Login {
    private Login() {}

    /** Gives the socket on which the session goes on. The server sends nothing more until it is asked. */
    static Socket on(Socket plain, ServerUrl server, ClusterConfig config) throws IOException {
        String password = SealedPasswords.open(server.sealedPassword(), config)
                .orElseThrow(
                        () -> new IOException(
                                "its password was stored under another cluster secret: give it again with ALTER SOURCE ... SET"));
        PacketChannel channel = new PacketChannel(plain);
        byte[] first = channel.read();
        Packets.requireNoError(first, first.length);
        GreetingPacket greeting = new GreetingPacket(first);
        Socket socket = plain;
        if (!Urls.DISABLE.equals(server.parameters().get(Urls.MODE))) {
            if ((greeting.getServerCapabilities() & ClientCapabilities.SSL) == 0) {
                throw new IOException("the server offers no TLS. To do without, add sslmode=disable to the URL");
            }
            SSLRequestCommand request = new SSLRequestCommand();
            request.setCollation(greeting.getServerCollation());
            channel.write(request);
            SSLSocket secure = secure(plain, server);
            try {
                channel.upgradeToSSL(_ -> secure, null);
            } catch (SSLHandshakeException e) {
                throw new IOException(
                        "TLS failed (" + e.getMessage() + "). Name the server's authority in the URL's sslrootcert,"
                                + " and add sslmode=verify-ca if its certificate lacks the host's name",
                        e);
            }
            socket = secure;
        }
        new Authenticator(greeting, channel, null, server.user(), password).authenticate();
        return socket;
    }

    private static SSLSocket secure(Socket plain, ServerUrl server) throws IOException {
        Map<String, String> given = server.parameters();
        try {
            SSLContext context = PemFiles.clientContext(
                    given.get(Urls.AUTHORITIES), given.get(Urls.CERTIFICATE), given.get(Urls.KEY));
            SSLSocket secure =
                    (SSLSocket) context.getSocketFactory().createSocket(plain, server.host(), server.port(), true);
            if (given.getOrDefault(Urls.MODE, Urls.VERIFY_FULL).equals(Urls.VERIFY_FULL)) {
                SSLParameters parameters = secure.getSSLParameters();
                parameters.setEndpointIdentificationAlgorithm("HTTPS");
                secure.setSSLParameters(parameters);
            }
            return secure;
        } catch (GeneralSecurityException | InvalidPathException e) {
            throw new IOException(e.getMessage(), e);
        }
    }
}
