package io.freshet.bench.branch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.freshet.bench.drive.BenchException;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The connection between a driver and a branch. One thread may receive, and any may send. */
final class Line implements AutoCloseable {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .registerSubtypes(Note.class.getPermittedSubclasses())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();
    private static final String MAC = "HmacSHA256";
    private static final int MOST_GREETING_BYTES = 1000;
    private static final Duration GREETING_LIMIT = Duration.ofSeconds(10);

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    Line(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        this.in = new DataInputStream(socket.getInputStream());
        this.out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
    }

    static String digest(String nonce, String password) {
        try {
            Mac mac = Mac.getInstance(MAC);
            mac.init(new SecretKeySpec(("branch " + password).getBytes(UTF_8), MAC));
            return HexFormat.of().formatHex(mac.doFinal(nonce.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + MAC, e);
        }
    }

    synchronized void send(Note note) {
        try {
            byte[] bytes = JSON.writeValueAsBytes(note);
            out.writeInt(bytes.length);
            out.write(bytes);
            out.flush();
        } catch (IOException e) {
            throw broken(e);
        }
    }

    Note receive() {
        try {
            return read(Integer.MAX_VALUE);
        } catch (IOException e) {
            throw broken(e);
        }
    }

    /** The first note of a peer that is not yet trusted. */
    Note greeting() throws IOException {
        socket.setSoTimeout((int) GREETING_LIMIT.toMillis());
        Note note = read(MOST_GREETING_BYTES);
        socket.setSoTimeout(0);
        return note;
    }

    String peer() {
        return socket.getInetAddress().getHostAddress();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private Note read(int mostBytes) throws IOException {
        int length = in.readInt();
        if (length < 0 || length > mostBytes) {
            throw new IOException("it is no part of the benchmark");
        }
        return JSON.readValue(in.readNBytes(length), Note.class);
    }

    private BenchException broken(IOException cause) {
        return new BenchException("the connection to " + peer() + " has ended: " + cause);
    }
}
