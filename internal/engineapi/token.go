package engineapi

import (
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// tokenDriftMax bounds how long a captured token is of use.
const tokenDriftMax = 60 * time.Second

func issueToken(secret [32]byte, now time.Time) (string, error) {
	claims := jwt.RegisteredClaims{IssuedAt: jwt.NewNumericDate(now)}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(secret[:])
}

func checkToken(token string, secret [32]byte, now time.Time) error {
	var claims jwt.RegisteredClaims
	_, err := jwt.ParseWithClaims(token, &claims, func(*jwt.Token) (any, error) { return secret[:], nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return err
	}
	if claims.IssuedAt == nil {
		return errors.New("the token has no iat")
	}
	if drift := now.Sub(claims.IssuedAt.Time).Abs(); drift > tokenDriftMax {
		return fmt.Errorf("the token's iat is %s from this clock", drift.Round(time.Second))
	}
	return nil
}
