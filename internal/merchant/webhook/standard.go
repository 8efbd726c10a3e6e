package webhook

// This file has what Standard Webhooks asks of a sender beyond the signature itself, which its library makes.

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	secretPrefix   = "whsec_"
	secretBytesMin = 24
	// retryAfterMax keeps one mistaken header from silencing a merchant for days.
	retryAfterMax = time.Hour
)

var errSecret = fmt.Errorf("want %s and then at least %d random bytes in base64, as from `openssl rand -base64 32`",
	secretPrefix, secretBytesMin)

// signers are an account's secrets. It has two while one is being replaced, and its server may verify with either.
type signers []*standardwebhooks.Webhook

// parseSecrets splits at the prefix and not at spaces, since base64 may be wrapped over lines.
func parseSecrets(text string) (all signers, _ error) {
	text = strings.Join(strings.Fields(text), "")
	for encoded := range strings.SplitSeq(strings.TrimPrefix(text, secretPrefix), secretPrefix) {
		key, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(key) < secretBytesMin {
			return nil, errSecret
		}
		signer, err := standardwebhooks.NewWebhookRaw(key)
		if err != nil {
			return nil, err
		}
		all = append(all, signer)
	}
	return all, nil
}

func (s signers) sign(header http.Header, event *message, now time.Time) (err error) {
	signatures := make([]string, len(s))
	for i, signer := range s {
		if signatures[i], err = signer.Sign(event.id, now, event.body); err != nil {
			return err
		}
	}
	header.Set(standardwebhooks.HeaderWebhookID, event.id)
	header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return nil
}

// answerError is an answer other than 2xx.
type answerError struct {
	status     int
	retryAfter time.Duration // Not above zero unless the server asked for a pause.
}

func (a answerError) Error() string {
	if a.retryAfter > 0 {
		return fmt.Sprintf("the server answered %d, and is given a pause of %s", a.status, a.retryAfter.Round(time.Second))
	}
	return fmt.Sprintf("the server answered %d", a.status)
}

// retryAfter reads that header, which is seconds or a date.
func retryAfter(header http.Header) time.Duration {
	text := header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
		return min(time.Duration(seconds)*time.Second, retryAfterMax)
	}
	date, _ := http.ParseTime(text) // What is no date is long past.
	return min(time.Until(date), retryAfterMax)
}
