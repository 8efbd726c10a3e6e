// Pays an invoice once, through `larchmont proxy`, and prints the payee's balance. It needs only Java 17.
//
// Usage: java Pay.java PROXY_URL KEY_FILE PAYER PAYEE AMOUNT INVOICE_UUID FOLDER
import java.math.BigInteger;
import java.net.URI;
import java.net.http.*;
import java.nio.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.security.*;
import java.security.spec.*;
import java.util.*;
import java.util.regex.Pattern;

public class Pay {
  static final HexFormat HEX = HexFormat.of();
  static final HttpClient HTTP = HttpClient.newHttpClient();
  static String proxy;

  public static void main(String[] args) throws Exception {
    proxy = args[0];
    String payee = args[3], reference = UUID.fromString(args[5]).toString().replace("-", "");

    // Sign once, and save before sending. The first transfer that is saved stands, as under a database's unique key.
    Path folder = Path.of(args[6]), saved = folder.resolve(UUID.fromString(args[5]) + ".json");
    Path draft = Files.createTempFile(folder, "draft", "");
    try (var names = FileChannel.open(folder)) {
      Files.writeString(draft, sign(Path.of(args[1]), args[2], payee, args[4], reference), StandardOpenOption.SYNC);
      try {
        Files.createLink(saved, draft);
      } catch (FileAlreadyExistsException earlierRun) {
        // That run's transfer is sent.
      }
      names.force(true);
    } finally {
      Files.delete(draft);
    }

    String outcome;
    do {
      outcome = call("/v1/transfers?wait=30s", Files.readString(saved));
    } while (!field(outcome, "final").equals("true"));
    System.out.println(field(outcome, "status") + " " + field(outcome, "id"));
    if (!field(outcome, "status").equals("finalized")) System.exit(20);
    System.out.println("balance " + field(call("/v1/accounts/" + payee, null), "balance"));
  }

  static String sign(Path keyFile, String payer, String payee, String amount, String reference) throws Exception {
    String status = call("/v1/status", null), fee = field(status, "suggested_fee");
    long expires = Long.parseLong(field(status, "time_ms")) + 10 * 60_000;
    var terms = ByteBuffer.allocate(104).order(ByteOrder.LITTLE_ENDIAN).put(publicKey(payer)).put(publicKey(payee));
    terms.putLong(Long.parseUnsignedLong(amount)).putLong(Long.parseUnsignedLong(fee)).putLong(expires).put(HEX.parseHex(reference));
    var id = MessageDigest.getInstance("SHA-256");
    id.update("larchmont/transfer/v1".getBytes());
    id.update(HEX.parseHex(field(status, "chain_id")));

    var seed = new EdECPrivateKeySpec(NamedParameterSpec.ED25519, HEX.parseHex(Files.readString(keyFile).strip()));
    var signer = Signature.getInstance("Ed25519");
    signer.initSign(KeyFactory.getInstance("Ed25519").generatePrivate(seed));
    signer.update(id.digest(terms.array()));
    return """
        {"payer": "%s", "payee": "%s", "amount": "%s", "fee": "%s", "expires_at_ms": %s, "reference": "%s", "signature": "%s"}
        """.formatted(payer, payee, amount, fee, expires, reference, HEX.formatHex(signer.sign()));
  }

  /** Reads bech32m. The proxy checks the checksum. */
  static byte[] publicKey(String address) {
    var number = BigInteger.ZERO;
    for (char letter : address.toLowerCase(Locale.ROOT).substring("larch1".length(), address.length() - 6).toCharArray()) {
      number = number.shiftLeft(5).add(BigInteger.valueOf("qpzry9x8gf2tvdw0s3jn54khce6mua7l".indexOf(letter)));
    }
    return HEX.parseHex("%064x".formatted(number.shiftRight(4)));
  }

  /** No error is a verdict, so it asks again until the request itself is at fault. */
  static String call(String path, String body) throws Exception {
    var request = HttpRequest.newBuilder(URI.create(proxy + path));
    if (body != null) request.POST(HttpRequest.BodyPublishers.ofString(body));
    for (; ; Thread.sleep(1000)) {
      var response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() < 300) return response.body();
      System.err.println(response.body());
      if (!field(response.body(), "retryable").equals("true")) System.exit(1);
    }
  }

  /** Stands in for your JSON library. */
  static String field(String json, String name) {
    return Pattern.compile("\"" + name + "\":\"?(\\w+)").matcher(json).results().findFirst().orElseThrow().group(1);
  }
}
