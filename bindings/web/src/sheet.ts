/** A style sheet for that window's document, which needs no request and no leave from its policy. */
export function sheet(owner: typeof globalThis, css: string): CSSStyleSheet {
  const made = new owner.CSSStyleSheet();
  made.replaceSync(css);
  return made;
}
