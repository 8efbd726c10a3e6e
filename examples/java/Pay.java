// Pays an invoice once, through `larchmont proxy`, and prints the payee's balance. It needs only Java 17.
//
// Usage: java Pay.java PROXY_URL KEY_FILE PAYER PAYEE AMOUNT INVOICE_UUID FOLDER
//
// It exits with 0 if the invoice is paid, 20 if its transfer was rejected, 1 if the arguments are refused, and 3 if it may have
// been paid. After 3 or 20, run it again.
import java.io.IOException;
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
  static final HttpClient HTTP = HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();
  static final String DIGITS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
  static String proxy;

  public static void main(String[] args) throws Exception {
    proxy = args[0];
    String payer = args[2].toLowerCase(Locale.ROOT), payee = args[3].toLowerCase(Locale.ROOT), amount = new BigInteger(args[4]).toString();
    String invoice = UUID.fromString(args[5]).toString(), name = invoice;

    // Sign once, and save before sending. The first transfer that is saved stands, as under a database's unique key. Only one that
    // is proved to be rejected gives way to the next.
    Path folder = Path.of(args[6]);
    for (int attempt = 1; Files.exists(folder.resolve(name + ".rejected")); attempt++) name = invoice + "-" + attempt;
    Path saved = folder.resolve(name + ".json");
    String signed = sign(Path.of(args[1]), payer, payee, amount, invoice.replace("-", ""));
    Path draft = Files.createTempFile(folder, "draft", "");
    try (var names = FileChannel.open(folder)) {
      Files.writeString(draft, signed, StandardOpenOption.SYNC);
      try {
        Files.createLink(saved, draft);
      } catch (FileAlreadyExistsException earlierRun) {
        // That run's transfer stands.
      }
      names.force(true);
    } finally {
      Files.delete(draft);
    }

    String standing = Files.readString(saved), outcome;
    if (!field(standing, "payer").equalsIgnoreCase(payer) || !field(standing, "payee").equalsIgnoreCase(payee)
        || !new BigInteger(field(standing, "amount")).toString().equals(amount)) {
      quit(1, saved + " holds another payment of this invoice, which may have been made. This one was not sent.\n" + standing);
    }
    do {
      outcome = call("/v1/transfers?wait=30s", standing);
    } while (!field(outcome, "final").equals("true"));
    System.out.println(field(outcome, "status") + " " + field(outcome, "id"));
    if (!field(outcome, "status").equals("finalized")) {
      Files.writeString(folder.resolve(name + ".rejected"), "");
      System.exit(20);
    }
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
    byte[] digest = id.digest(terms.array());
    signer.update(digest);
    byte[] signature = signer.sign();
    var payersKey = new X509EncodedKeySpec(HEX.parseHex("302a300506032b6570032100" + HEX.formatHex(publicKey(payer))));
    signer.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(payersKey));
    signer.update(digest);
    if (!signer.verify(signature) || amount.equals("0")) quit(1, "the key must be the payer's, and the amount at least 1");
    return """
        {"payer": "%s", "payee": "%s", "amount": "%s", "fee": "%s", "expires_at_ms": %s, "reference": "%s", "signature": "%s"}
        """.formatted(payer, payee, amount, fee, expires, reference, HEX.formatHex(signature));
  }

  /** Reads bech32m. A mistyped address must not be saved, since no other transfer could then take its place. */
  static byte[] publicKey(String address) {
    if (!address.matches("larch1[" + DIGITS + "]{58}")) quit(1, address + " is no address; look for a typing error");
    int[] terms = {0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3};
    var number = BigInteger.ZERO;
    int checksum = 1;
    for (char letter : ("rrrrrqvpjrg" + address.substring("larch1".length())).toCharArray()) { // The first stand for "larch".
      int digit = DIGITS.indexOf(letter), top = checksum >> 25;
      checksum = (checksum & 0x1ffffff) << 5 ^ digit;
      for (int bit = 0; bit < terms.length; bit++) checksum ^= terms[bit] * (top >> bit & 1);
      number = number.shiftLeft(5).add(BigInteger.valueOf(digit));
    }
    if (checksum != 0x2bc830a3) quit(1, address + " is no address; look for a typing error");
    return HEX.parseHex("%064x".formatted(number.shiftRight(6 * 5 + 4).mod(BigInteger.TWO.pow(256))));
  }

  /** No error is a verdict, so it asks again until the request itself is at fault, or the proxy is gone. */
  static String call(String path, String body) throws InterruptedException {
    var request = HttpRequest.newBuilder(URI.create(proxy + path));
    if (body != null) request.POST(HttpRequest.BodyPublishers.ofString(body));
    try {
      for (; ; Thread.sleep(1000)) {
        var response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() < 300) return response.body();
        System.err.println(response.body());
        if (!field(response.body(), "retryable").equals("true")) break;
      }
    } catch (IOException | NoSuchElementException failure) {
      System.err.println(failure);
    }
    return quit(3, "The invoice may have been paid. Run this again.");
  }

  static String quit(int code, String why) {
    System.err.println(why);
    System.exit(code);
    return null;
  }

  /** Stands in for your JSON library. */
  static String field(String json, String name) {
    return Pattern.compile("\"" + name + "\": *\"?(\\w+)").matcher(json).results().findFirst().orElseThrow().group(1);
  }
}
