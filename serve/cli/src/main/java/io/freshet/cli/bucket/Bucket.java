package io.freshet.cli.bucket;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.MultipartUpload;

/** One bucket. Its credentials, region and endpoint come from where the AWS command line takes them. Threads may share it. */
public final class Bucket implements AutoCloseable {
    /** With the library's pauses between them, these outlast a few seconds in which the server is away. */
    private static final int ATTEMPTS = 8;

    private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(5);

    private final String name;
    private final S3Client client;

    public Bucket(String name) throws IOException {
        this.name = name;
        try {
            boolean isOwnServer;
            try (S3Client plain = builder().build()) {
                isOwnServer =
                        plain.serviceClientConfiguration().endpointOverride().isPresent();
            }
            // Few servers but Amazon's have a host name for each bucket.
            client = builder().forcePathStyle(isOwnServer).build();
        } catch (SdkException e) {
            throw new IOException(
                    "set AWS_REGION, and AWS_ENDPOINT_URL for a server that is not Amazon's: " + e.getMessage(), e);
        }
    }

    /** Many servers refuse or ignore the protocol's own checksums, so a caller must check what it has written. */
    private static S3ClientBuilder builder() {
        return S3Client.builder()
                .httpClientBuilder(Apache5HttpClient.builder())
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(config -> config.apiCallAttemptTimeout(LONGEST_ATTEMPT)
                        .retryStrategy(retries -> retries.maxAttempts(ATTEMPTS)));
    }

    /** Whether it came from the server or the way there, and not from what a stream made of the bytes. */
    public static boolean isFailureOfRequest(IOException e) {
        return Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                .anyMatch(SdkException.class::isInstance);
    }

    /** The object comes to be, whole, when the stream is closed. */
    public OutputStream create(String key) {
        return new Upload(this, key);
    }

    public InputStream open(String key, long size) {
        return new Download(this, key, size);
    }

    /** The size of each object whose key starts so. */
    public Map<String, Long> list(String prefix) throws IOException {
        Map<String, Long> sizes = new HashMap<>();
        list(prefix, sizes::put);
        return sizes;
    }

    /** The same, for more objects than should be kept in memory. */
    public void list(String prefix, BiConsumer<String, Long> each) throws IOException {
        call(prefix, s3 -> {
            s3.listObjectsV2Paginator(list -> list.bucket(name).prefix(prefix))
                    .contents()
                    .forEach(object -> each.accept(object.key(), object.size()));
            return each;
        });
    }

    /** The keys that start so, and whose uploads have begun and not ended. They take room, but are not listed. */
    public List<String> unfinished(String prefix) throws IOException {
        return uploads(prefix).stream().map(MultipartUpload::key).toList();
    }

    public void abortUploads(String prefix) throws IOException {
        for (MultipartUpload upload : uploads(prefix)) {
            call(
                    upload.key(),
                    s3 -> s3.abortMultipartUpload(
                            abort -> abort.bucket(name).key(upload.key()).uploadId(upload.uploadId())));
        }
    }

    public void delete(String key) throws IOException {
        call(key, s3 -> s3.deleteObject(delete -> delete.bucket(name).key(key)));
    }

    public String urlOf(String key) {
        return "s3://" + name + "/" + key;
    }

    @Override
    public void close() {
        client.close();
    }

    String name() {
        return name;
    }

    <T> T call(String key, Function<S3Client, T> request) throws IOException {
        try {
            return request.apply(client);
        } catch (AwsServiceException e) {
            throw new IOException(
                    urlOf(key) + ": " + e.awsErrorDetails().errorCode() + ", "
                            + e.awsErrorDetails().errorMessage() + " (status " + e.statusCode() + ")",
                    e);
        } catch (SdkException e) {
            throw new IOException(urlOf(key) + ": " + e.getMessage(), e);
        }
    }

    private List<MultipartUpload> uploads(String prefix) throws IOException {
        return call(
                prefix,
                s3 -> s3.listMultipartUploadsPaginator(list -> list.bucket(name).prefix(prefix)).uploads().stream()
                        .filter(upload -> upload.key().startsWith(prefix))
                        .toList());
    }
}
