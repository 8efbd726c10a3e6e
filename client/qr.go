package client

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"strings"

	"github.com/boombuler/barcode/qr"
)

const (
	// qrMargin is the blank border that scanners need, in modules, which are a code's small squares.
	qrMargin       = 4
	qrModulePixels = 8
)

// QRCode is a payment request as a customer's phone scans it.
type QRCode struct{ modules image.Image }

// NewQRCode fails only for a request of over 2 kB.
func NewQRCode(request string) (QRCode, error) {
	modules, err := qr.Encode(request, qr.M, qr.Unicode)
	if err != nil {
		return QRCode{}, fmt.Errorf("draw the request: %w", err)
	}
	return QRCode{modules}, nil
}

func (q QRCode) side() int { return q.modules.Bounds().Dx() + 2*qrMargin }

// shade is 1 for a dark module, and otherwise 0.
func (q QRCode) shade(x, y int) uint8 {
	if at := image.Pt(x-qrMargin, y-qrMargin); at.In(q.modules.Bounds()) && q.modules.At(at.X, at.Y) == color.Black {
		return 1
	}
	return 0
}

// PNG returns the code as a picture in black and white.
func (q QRCode) PNG() []byte {
	side := q.side() * qrModulePixels
	picture := image.NewPaletted(image.Rect(0, 0, side, side), color.Palette{color.White, color.Black})
	for i := range picture.Pix {
		picture.Pix[i] = q.shade(i%side/qrModulePixels, i/side/qrModulePixels)
	}
	var file bytes.Buffer
	_ = png.Encode(&file, picture) // It cannot fail on a buffer.
	return file.Bytes()
}

// Terminal returns the code as lines of text. They set their own colours, since a terminal's may be inverted.
func (q QRCode) Terminal() string {
	var text strings.Builder
	for y := 0; y < q.side(); y += 2 {
		text.WriteString("\x1b[30;107m")
		for x := range q.side() {
			text.WriteRune([]rune(" ▀▄█")[q.shade(x, y)+2*q.shade(x, y+1)])
		}
		text.WriteString("\x1b[0m\n")
	}
	return text.String()
}
